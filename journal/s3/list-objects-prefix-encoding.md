# ListObjects left its Prefix unencoded

Model testers got ill-formed XML for a prefix with a control character despite `encoding-type=url`, and lost keys with a client that requests each
page with the decoded `Prefix` of the last.

**Cause.** The element was never encoded, because botocore does not decode it.

**Fix.** Only `%`, `+`, invalid UTF-8 and the characters that XML 1.0 excludes are escaped. Decoding gives the prefix back, and every other prefix
reads as before.

**Cost.** botocore shows those characters escaped in `Prefix`. Its paginator does not use that element.

**Test.** `TestGateway/prefix-encoding`.
