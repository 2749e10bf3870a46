# Signing keys were fetched over plain HTTP

A model tester found this on the unchanged binary of 98c747e1. A discovery document with an `http://` key URL, or a redirect to one, made the gateway
trust keys from a host that is not loopback.

## Cause

Only the scheme of the issuer was checked.

## Fix

The transport of the provider's client applies the same check to every request, which includes redirects.

## Cost

None.

## Test

`TestProviderIsReachedOnlyByHTTPSOrLoopback`.
