# A test of upload markers assumed equal clocks

**Found by** a model, in a run of the mutants.

**Symptom.** `TestGateway/upload-marker` failed once on an overloaded host. The page after the bare ID of an aborted upload repeated the upload before it.

**Cause.** An ID has the gateway's time, and the order follows `Initiated`, which is not below the coordinator's projection of cluster time. Only a lead of that projection explains the IDs, which were 3.5 ms apart. `NextUploadIdMarker` has the coordinator's time, so a client that follows the pages is not affected.

**Fix.** The test creates the upload that it will abort only once the clock has passed the `Initiated` of the previous one. Its checks are unchanged.

**Cost.** None.

**Test.** The same. The failure was not reproduced.
