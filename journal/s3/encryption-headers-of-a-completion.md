# `mc cp --enc-s3` failed for multipart objects

A model tester found this on the unchanged binary of 98c747e1. The whole object was transferred, and the completion got 400.

## Cause

minio-go repeats the encryption headers on CompleteMultipartUpload for every endpoint but Amazon's, and the gateway refused them.

## Fix

They are accepted if they describe the upload. Others still get 400.

## Cost

None.

## Test

`TestGateway/repeated-encryption`.
