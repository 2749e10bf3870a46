# The copy of a fenced PUT counted as a wait

**Found by** a model tester.

**Symptom.** A slow PUT of 300 MiB on a busy key, in a bucket with suspended versioning, got 503 after its last byte.

**Cause.** The gateway copies a blob that a fence has refused. That copy was not reported as work, so a later request overtook it after 600 ms.

**Fix.** The copy reports its work like the upload.

**Cost.** None.

**Test.** `TestCopyOfFencedBlobIsWork`.
