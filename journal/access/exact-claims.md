# A custom claim replaced `sub` or `aud`

A model tester found this on the unchanged binary of 98c747e1. An ID token with `sub=intern` and `Sub=render:1` assumed the role of `render:*`.

## Cause

go-oidc decodes with encoding/json, which ignores the case of names and keeps the last value. The same held for `iss`, `exp` and `nbf`.

## Fix

go-oidc only verifies the signature and the issuer. go-jose, whose decoder is case-sensitive, then decodes and validates the registered claims. A
subject with a control character is refused, because it made the response invalid XML.

## Cost

None.

## Test

`TestGateway/web-identity`.
