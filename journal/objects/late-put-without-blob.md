# A failed PUT was completed after its fragments were gone

**Found by** a model tester.

**Symptom.** A cold PUT got 503 because its coordinator was cut off. Three other disks were replaced, one at a time. When the node returned, the PUT replaced the acknowledged object with one of 7 fragments.

**Cause.** Repair covers only chosen records, and a re-proposal checked only inline blobs.

**Fix.** Before it completes a proposal that is older than 3 s, the coordinator surveys the blobs of its writes. If one lacks a copy, it drops the proposal where a quorum allows that.
If one is unreadable, it also waits for silent voters. A proposal that a quorum may hold is completed, because it may have been acknowledged.

**Cost.** One survey for each such proposal after a takeover.

**Test.** `TestUnchosenPutWithLostBlobDoesNotReplaceVersion` in `internal/domain/object`.
