# Leads from the testers of the later fixes

Model testers left these suspicions. None was reproduced, unless its row says so.

| Area | Suspicion |
|---|---|
| Failback | `CheckMissedWrite` runs before the undelete in its own message is recorded, so an expiry that followed that undelete can still apply. The version goes to the trash. |
| Failback | Under a link from before cluster version 5, every missed write may become a conflict of tags. |
| Restore of the trash | A version that expired before it was replicated, and is restored only at the site that is now the replica, cannot reach the primary. Its backfill fails. |
| Restore of the trash | A `failover` while another bucket has tripped the breaker still lets a plain restore undo mirrored deletes. A `link` to an empty bucket before that restore has the opposite effect. |
| Links | After an overload on busy keys, one link took almost five minutes to drain. Its two queues appeared to conflict. |
| Gateway | With TLS, a pause between a response and the next read made a large, late PUT look new. Reproduced and [fixed](../gateway/pause-after-response-hid-late-write.md). |
| Gateway | A read-ahead of tiny segments outlasted the 10 minutes of a stop. Reproduced and [fixed](../s3/backlog-outlasted-the-stop.md). |
| Voters | `register.fetch` runs at most 64 handlers and sheds only above 64, so fetches alone now queue. A hung read can occupy all 64. |
| Repair | `CodeOverloaded` from a slow holder does not shorten the retry delay. Late synchronizations of moves bypass the pacer. |
| Full disks | Continuous deletes may renew one partition's `headroomLease` forever. Two runs were inconclusive. |
| Breakers | After a deferral, a mistake across several buckets may exceed one limit. |
| Restore of the controllers | One that cancels the rebuild order of a replacement cold ring may let its voters serve as empty. |
