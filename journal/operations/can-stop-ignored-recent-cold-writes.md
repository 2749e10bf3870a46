# `can-stop` ignored recent cold writes

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** Four nodes paused briefly during cold PUTs. `node can-stop` then permitted four others to stop, and up to 33 of 220 objects got 503.

**Cause.** The verdict relied on surveys, which precede the latest writes. Those may have only 10 fragments, and a short pause is no device event.

**Fix.** For each partition that would lack more than two devices, the command lists the unconfirmed changes since the checkpoint, and requires that their blobs
stay readable. Nodes give that list to an administrator from cluster version 3. Refusing whenever a partition has an unconfirmed change was
rejected, because a busy cluster nearly always has one.

**Limits.** The verdict cannot cover later writes. A change that repair failed to complete, and that a checkpoint covers while the command runs, shows only in the next heartbeat.

**Cost.** At least one request for each such partition.

**Test.** `TestRecentWriteWithTenFragmentsPermitsOnlyTwoStops`.
