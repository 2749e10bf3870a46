# The first keep-alive of a copy waited for a quorum

**Found by** a model tester. With 3 of 5 nodes paused for 6 s during a copy, the SDK for C++ got its first byte after up to 6.6 s, and UploadPartCopy succeeded without its encryption header.

**Cause.** The early headers read the destination's record, and omitted the encryption if that failed.

**Fix.** For that SDK the gateway reads it before the copy begins. No response starts without the encryption. The reproduction now has 1.5 s of silence, and the header.

**Cost.** One more read for each copy by that SDK. Before cluster version 5, the version ID still needs a fresh read.

**Test.** `TestDelayedRequests/copy-without-quorum`.

**A quorum that is absent at the start.** A second model tester saw 6 s of silence if the nodes were paused before the request, and that repeats. It was left unchanged.
The headers name the source's version and the new one, and no gateway knows those without a quorum. A HEAD was silent for 4 s in the same run.
A client that left after 3 s, as that SDK does, had no effect. It is an open bug, and `testKeepAliveDuringFirstSourceRead` expects it.
