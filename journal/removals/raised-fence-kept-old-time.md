# A raised fence kept the time of an old tombstone

**Found by** a model's reading of the code.

**Symptom.** The tombstone got a new version, but was due at its old time. Reclaiming it then would fence uploads in progress to all absent keys of its partition.

**Cause.** A re-proposal set `WrittenAt` only for an absent key.

**Fix.** Every re-proposal of a tombstone sets it.

**Cost.** Such a tombstone stays for another reclaim period.

**Tests.** `TestRaisedFenceRenewsTombstone`.
