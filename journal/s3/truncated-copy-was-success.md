# pyarrow's `move` deleted the source of a copy whose gateway had crashed

**Found.** A model tester, behind nginx 1.22 with its default `proxy_http_version` of 1.0. It killed the gateway 2 s into a `move` of 300 MiB.
`move` succeeded, and neither the source nor the destination existed, in two of two runs. With HTTP/1.1, or without the proxy, the source stayed.

**Cause.** The response to a copy of the AWS SDK for C++ starts after 1.5 s. In HTTP/1.0 only the end of the connection delimits it, so nginx took the
crash for its end. The body was an XML declaration and spaces, which that SDK parses as a document without `<Error>`. The earlier
[fix for pyarrow's timeouts](../../docs/s3-compatibility.md#long-copies) had shortened the time before this window from 20 s.

**Fix.** For that SDK the spaces are inside a comment, which is closed in the same write as the result. A truncated body is then ill-formed.

**Test.** `TestCppCopyResponseWithoutResultIsIllFormed`, and `TestCppCopyResponseWithResultIsWellFormed`.
In two reruns of the case, one `move` failed with `XML_ERROR_PARSING_COMMENT` and kept its source, and one completed.
