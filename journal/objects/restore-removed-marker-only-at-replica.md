# A restore removed an expiry's marker only at the replica

**Found by** a model tester, with a fuzzer on real clusters.

**Symptom.** The replica served an overwritten version, and the primary answered 404.

**Cause.** The version that the marker hid had never arrived, so the replica took the one below for it.

**Fix.** The marker stays if the mark lists a version between the two that the other site removed after it had added the marker.

**Cost.** The dates decide that, so after a failback under a clock offset the marker can stay in vain. A backfill then removes it.

**Test.** `TestRestoreAtReplicaKeepsMarkerOfVersionThatHasNeverArrived`.
