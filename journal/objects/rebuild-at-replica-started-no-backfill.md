# A rebuild at a replica started no backfill

**Found by** a model tester, who emptied 3 of a replica's 5 disks.

**Symptom.** The replica lacked 15 of 200 `COMPLETED` versions without a finding, and its gap event was refused for good.

**Cause.** The gap asked the other site for a backfill, and a primary accepts no message.

**Fix.** A replica's gap starts its own backfill. A fenced site still sends it, because the adoption needs it.

**Cost.** None.

**Test.** `TestGapAtReplicaStartsItsBackfill`.
