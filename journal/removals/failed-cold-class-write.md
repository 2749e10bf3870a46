# The fragments of a refused cold-class PUT stayed for 3 days

A model tester found it on real processes. They were logged as `garbage-blob`, and got the full retention.

**Cause.** The anchor is committed before the digests are compared. Only the object's record showed the abandonment, and the holders read the anchor's.

**Fix.** A holder reads the object's record before it trashes a fragment of a released anchor. The release of an abandoned streamed blob tells the holders at
once.

**Cost.** One more quorum read for each such key and holder.

**Tests.** `TestFragmentsOfFailedWriteAreFreedWithoutRetention`. `TestAnchorsAreReleasedSoonAfterTheirReferences` had expected those fragments in the trash, and
now expects them to be freed.
