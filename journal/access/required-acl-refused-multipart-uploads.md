# A policy that required an ACL refused multipart uploads

**Found by** a model tester. Under a `Deny` of `s3:PutObject` unless `s3:x-amz-acl` is `bucket-owner-full-control`, an upload that was created with that ACL could not complete.
UploadPart and UploadPartCopy got 403 too, and so did all three under an `Allow` with that condition.

**Cause.** These requests carry no ACL header, and were authorized with their own headers before their upload was read.

**Fix.** The first decision leaves the conditions on ACL headers and the storage class open. Once the upload is read, and before a byte is stored,
the policy is evaluated with [the upload's headers](completion-ignored-denied-header.md).

**Amazon S3** was not tested. Its manual recommends this policy, but older reports (aws-cli 1674, boto3 2525) show 403 for such uploads there too.

**Cost.** The policy is evaluated once more for each part. A requester who fails only such a condition gets `NoSuchUpload`, not 403, for an absent upload.

**Limits.** An upload from before cluster version 3 has not stored its headers, and is still refused. Conditions on tags and locks still see a part's own headers.

**Test.** `TestGateway/required-upload-header`. On real processes, boto3's `upload_fileobj` and `copy` got 403 before and succeed now.
