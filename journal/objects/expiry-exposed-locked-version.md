# A mirrored expiry made an overwritten version current

**Found by** a model tester.

**Symptom.** During an outage a client released the hold of a noncurrent version, and a rule emptied the key. The replica still had the hold, so it deferred that expiry, applied that of the newer version, and served the older one. A failover and a failback made it current at both sites.

**Cause.** Only a delete marker waited above a version that the primary had removed.

**Fix.** Every expiry waits there. A failback in that state undoes both expiries. A second tester showed the same with a client's DELETE of the newer version. That waits too if the primary's latest write has expired.

**Cost.** The replica serves the removed, newest version until the lock below it ends.

**Test.** `TestReplicaKeepsExpiredVersionAboveLockedOne` and `TestReplicaKeepsDeletedVersionAboveLockedExpiredOne`.
