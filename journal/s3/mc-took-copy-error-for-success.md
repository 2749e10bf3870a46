# `mc mv` took a failed long copy for a success

**Found by** a model tester, who paused the gateway for 22 s during `mc mv`.

**Symptom.** The copy got 200 with `<Error>`. `mc` deleted the source, and exited with 0.

**Cause.** `mc` decodes the body of any 200 into a structure with an `ETag` and a `LastModified`, and does not look at the name of the root element.

**Fix.** Such an `<Error>` has a `LastModified` element that holds the error code. It is no time, so the decoding fails, and `mc` keeps the source.
Aborting the connection was rejected: the SDKs would lose the error code, and retry a copy that has failed its condition.

**Cost.** `mc` reports the failure as a parsing error that quotes the code, and does not retry.

**Test.** `TestDelayedRequests/long-copy-error`.
