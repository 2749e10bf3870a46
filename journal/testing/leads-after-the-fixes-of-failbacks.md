# Leads from the testers of the later fixes

Model testers left these suspicions. None was reproduced, unless its row says so.

| Area | Suspicion |
|---|---|
| Failback | An expiry may apply although a client has undeleted its version: in the same message, before the expiry of the missed write has arrived, or by a marker that never arrived. All three were reproduced, and [fixed](../objects/unproven-expiry-after-missed-write.md). |
| Failback | Under a link from before cluster version 5, every missed write may become a conflict of tags. Refuted for a version that has arrived and was not retagged: `TestWriteStaysMissedAfterItsExpiry` uses such a link. By reading, one that the new primary wrote or retagged is a conflict, as the manual says. |
| Failback | An adoption deletes the marker above a locked, deleted version. Reproduced, and [fixed](../objects/adoption-exposed-locked-deleted-version.md). |
| Failback | `link` makes an empty, fenced site the replica without an adoption. Reproduced, and [fixed](../objects/link-skipped-adoption-of-deletes.md). |
| Restore of the trash | A version that expired before it was replicated, and is restored only at the site that is now the replica, cannot reach the primary. Reproduced, and nothing is lost: it stays there, and the backfill and a switch fail. After a switch with `--accept-differences`, both sites had it. |
| Restore of the trash | A `failover` while another bucket has tripped the breaker lets a plain restore undo mirrored deletes. A `link` to an empty bucket before that restore has the opposite effect. Both were reproduced, and [fixed](../objects/restore-guessed-intent-of-deletes.md). |
| Restore of the trash | After a switch, a plain restore at the new primary leaves some versions that expired during an outage. Reproduced in about 15 of 400 random keys per restore, and not changed. `HasOnlyLocalExpiries` proves nothing once the key has had a restore, a delete or a mirrored removal. The versions stay in the trash. A narrower proof would compare the dates of two sites, and a wrong one revives a version. |
| Restore of the trash | A retagged version that has expired at both sites returns with its earlier tags where the edit never arrived. Reproduced by `TestRestoreReturnsEarlierTagsOfVersionThatBothSitesHaveExpired`, and not fixed: the edit has left the queue by then, and no record of the other site shows it. |
| Restore of the trash | Seen about once in 400 random keys, reproduced by `TestRestoreMissesExpiredWriteWithEarlierDate`, and not fixed. A failback put the old site's write below an earlier one of the new primary, which had expired before it arrived. After the switch back, a restore made the former current. The replica restored both, and the backfill failed. `hasMissedSuccessor` compares dates, because the mark has no position of an absent version. |
| Links | After an overload on busy keys, one link took almost five minutes to drain. Not reproduced: with 6 keys of 1,200 writes and about 2,000 deferred deletes, both queues drained in 4 s, and the sites were equal. That run did not overload the nodes. |
| Gateway | With TLS, a pause between a response and the next read made a large, late PUT look new. Reproduced and [fixed](../gateway/pause-after-response-hid-late-write.md). |
| Gateway | A read-ahead of tiny segments outlasted the 10 minutes of a stop. Reproduced and [fixed](../s3/backlog-outlasted-the-stop.md). |
| Voters | `register.fetch` runs at most 64 handlers and sheds only above 64, so fetches alone now queue. A hung read can occupy all 64. |
| Repair | `CodeOverloaded` from a slow holder does not shorten the retry delay. Late synchronizations of moves bypass the pacer. |
| Full disks | Continuous deletes renewed one partition's `headroomLease` forever. Reproduced and [fixed](../storage/continuous-deletes-renewed-headroom-lease.md). |
| Breakers | After a deferral, a mistake across several buckets may exceed one limit. Refuted once: a rule in six buckets tripped at 884 of 1,000. By reading, a deferral by the cluster's breaker keeps no counts of tenants. |
| Restore of the controllers | One that cancels the rebuild order of a replacement cold ring let its voters serve as empty. Reproduced and [fixed](../controller/replacement-cold-ring.md). |
| Upgrade | Seen once under faults: cluster version 5 became active almost five minutes late, and `status` blamed an upgraded node. A half-open connection may have kept its old version in `ListPeerVersions`. |
| `locate` | It appeared to report 503 for an empty multipart object with lost fragments, although a GET succeeded. |
| Failback | `isRemovedAtOtherSite` may report false conflicts on divided histories. Once, a missed write that had long expired caused later conflicts. |
