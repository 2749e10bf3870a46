# A failback advised an impossible restore

**Found by** a model tester.

**Symptom.** A version had expired before it arrived, and the old site had restored it. Each failback failed with "restore it here too", although the new primary's trash was empty.

**Cause.** Every mirrored expiry counted as a copy in the trash.

**Fix.** Without such a copy the primary adopts the version. Its transfer proves the restore.

**Cost.** A restored delete marker is still a conflict, because nothing transfers it.

**Test.** `TestFailbackAdoptsRestoredVersionThatHasNeverArrived`.
