# The leads and untested changes of the fourth release

This continues [the admitted faults](admitted-faults-of-the-fourth-release.md), with their classes. A **lead** is a suspicion that nobody has confirmed or refuted. The model that wrote this table
read the code and the journal, and reproduced none of them.

## Suspicions

| Suspicion | Class | Evidence |
|---|---|---|
| A restore forgets a device's first start, and a disk image then loses a write | Fixed | [Entry](../controller/restore-forgot-first-start.md) |
| The probe misses a dead hard disk that has an index directory | Fixed | [Entry](../storage/dead-hard-disk-stayed-online.md) |
| `status` misses an omitted recovery key | Fixed | [Entry](../repair/omitted-recovery-key-was-not-reported.md) |
| A leader that cannot store the master key supplies none | Fixed | [Entry](../controller/leader-that-cannot-store-the-key.md) |
| A reverted flash drive goes unnoticed | Fixed | [Entry](../storage/open-reused-container-ids.md). For its last frames, the reported log positions remain the evidence, as for any disk image. |
| A mutant without one directory sync of the log's move survives | Refuted | The sync was right, and only untested. `TestRemovalOfFormerWALIsDurableAfterItsSuccessor` fails without either sync. |
| A filesystem without holes keeps its space | Fixed | [Entry](../storage/empty-containers-kept-disk-full.md) |
| Sparse containers are never merged | Limit | Their holes take no space. No aged filesystem was measured. |
| Degraded objects before any load on 240 nodes, and a first survey of over 6 minutes | Lead | [Slow holders](../repair/slow-holder-counted-as-missing-copy.md) would explain the count. The run was not repeated. |
| Repair and moves never end on a device with a permanent backlog | Open | [With 2% of a core the last ones can take over 10 minutes](../measurements/48-nodes-with-slow-ones.md), although [the backlog](../protocol/slow-node-collected-expired-requests.md) is now bounded. |
| The errors of the 240-node run and of its rehearsals were attributed only by inference | Lead | They need those machines. |
| No move ended in 140 s on 14 machines with uncached objects | Lead | It may be the slow node's backlog. |
| A commit that lacks file descriptors keeps a device's reads paused | Fixed | [Entry](../storage/reads-paused-without-descriptors.md) |
| The suspicion delay harms a saturated cluster | Lead | One pair of runs. |
| Listings and memory after a rack's outage were checked with a fraction of the load | Lead | |
| One undecided key makes a takeover feed more than 60 s of changes | Lead | |
| A bucket change and a revocation timed out on 240 nodes | Lead | Both failed with an error. |
| Huge pages and the memory of 24 devices add to a slow node's | Lead | |
| The last moves of a drain took 20 s, and first probes had no answer | Lead | [Not reproduced](unexplained-observations.md) |
| One cold rebuild ran at half the rate | Lead | Seen once. |
| A split waits for minutes for the erasure of an abandoned target | Lead | [Not reproduced](unexplained-observations.md) |
| A device that was declared lost answered one read | Refuted | [Other voters had not yet stopped](read-through-declared-device.md). |
| No test reaches the check that keeps the events of a late minority proposal | Lead | [Four attempts failed](../events/outbox-and-queues.md). |
| One 503 with one node paused, and one refused removal after disks were emptied | Lead | Each was seen once. |
| Stale listings during rolling upgrades | Lead | They converged. [An orderly stop](../listing/orderly-stop-omitted-writes.md) could omit writes, which would explain them. |
| Scans of recovering partitions saturate the machines, and a snapshot download stalls | Lead | [Not reproduced](unexplained-observations.md) |
| A completion with thousands of parts always gets `SlowDown` on a busy key | Refuted | In the simulation, by `TestCompletionOfManyPartsSucceedsOnBusyKey` with 2,000 parts. The reads and the survey of the parts count as work, up to 5 ms for each part. Combining and encoding 10,000 parts does not, and took 15 to 25 ms. None ran on real processes. |
| A once-emptied disk that joins just before a restore counts as having lost data | Lead | It would cause a 503, and no wrong answer. |
| After stopped clocks, a coordinator decides an earlier proposal by an old catalog | Refuted | For a restricting change, by `TestCoordinatorWithStoppedClockCompletesNoProposalAfterBarrier`: the barrier has made the proposal obsolete, and the voters refuse the old revision. |
| After stopped clocks, a coordinator that completes a removal starts the trash's retention at its old cluster time | Reproduced in the simulated cluster, not fixed | It needs an outage of all primaries, so that no barrier passes, and no quorum that disproves the removal. The retention then runs from the proposal, as if that had been chosen just before the outage. No read has contradicted this. The node has no running clock, so a fix needs the voters' time in a message. |
| A daemon exited, and two tests failed once | Lead | [Not reproduced](unexplained-observations.md) |

## Changes without an independent tester

An untested change is a lead. Model testers have since aimed at most of these areas, and the table links what they found. It does not show that an area has no further bug.

| Change | Found since |
|---|---|
| Bounds and pauses at a slow device, and the gateway's confirmation of refusals | [The backlog of a slow node](../protocol/slow-node-collected-expired-requests.md) |
| The object counter during a move | Nothing. Its panic stays fixed: `TestFirstPrimaryThatIsUpCountsDuringMove` |
| The end of a failback, faults at both sites, and locks, checksums and dates in a copy | [An endless wait](../objects/failback-unbounded-wait.md), [dropped holds](../objects/refused-retention-dropped-hold.md), [foreign clocks](../objects/order-without-foreign-clock.md) |
| Sources other than MinIO | [Markers](../objects/import-key-marker-encoding.md), [error pages](../objects/import-needs-the-requested-document.md), [rate limits](../objects/import-under-a-rate-limit.md) |
| The listing's hand-back, its longer wait, and the skip of an exited primary | [An orderly stop](../listing/orderly-stop-omitted-writes.md), [writes on handoffs](../listing/handoff-writes-stayed-unlisted.md) |
| The refutation of a proposal from stored records | [Its limit](../protocol/silent-record-loss-without-other-primaries.md) |
| The automatic abort of a move, and queries without a log entry | [`can-stop` after an abort](../repair/can-stop-after-aborted-move.md) |
| Raft votes by controller ID | Nothing. It needs several hosts. |
| Containers and the log on flash, on full or failing disks | [A full flash drive](../storage/shared-flash-stayed-full.md), [holes](../storage/holes-in-live-blobs-were-not-reported.md), [a bad sector](../storage/repaired-sector-cut-the-log.md). No real hard disk was used. |
| The record filter, polled reads, bounded scans, and stored plain copies | Nothing |
| The audit in physical order | [A corrupt manifest](../storage/audit-missed-corrupt-manifest.md) |
| OpenID Connect and session policies | [Claims](../access/exact-claims.md), [the provider's transport](../access/provider-transport.md) |
| NATS, gap events and signatures | [A full backlog](../events/full-backlog-never-drains.md), [sequencers](../events/sequencer-of-recreated-bucket.md) |
| Rate and bandwidth limits | [Failed uploads](../gateway/bandwidth-limit-failed-uploads.md), [denied requests](../access/charge-after-the-grant.md) |
| Vault, its cache, and the recovery of the master key | [A deleted key](../access/write-under-deleted-vault-key.md), [a silent Vault](../access/silent-vault-held-slots.md) |
| The new capabilities under wrong clocks and full disks | [Retentions](../objects/retention-across-time-steps.md), [transitions](../removals/transitions-fill-disks.md). No real power loss was used. |
| Trusted proxies | [An unlisted proxy](../access/unknown-client-address.md) |
| Sites | [Witnesses](../controller/witnesses-across-racks.md), [the verdict](../operations/site-verdict-of-recent-objects.md) |
| Device classes | [An overfilled class](../operations/class-change-overfills-devices.md) |
| Admission for slow nodes | [Bulk deletes](../gateway/bulk-deletes-stopped-other-tenants.md), [reservations](../gateway/uploads-exceeded-their-reservation.md) |
| The nginx configuration and the gateway's shutdown | Nothing |
| The memory limits of bucket logging | Nothing. The logs [held secrets](../access/secrets-in-bucket-logs.md). |
| Upgrades during faults, and the contents of the format archives | [A forked catalog](../controller/refused-commands-in-the-log.md), [upgraded copies](../storage/index-recovery-dropped-upgraded-copies.md). The archives now have [linked sites](archives-of-linked-sites.md). |

Several faults that an older entry still calls open were already closed at the fourth release: a move to emptied disks, a write that outlives a revocation, a rebuild order that the second release restored,
refusals after a long stall, nginx's repetition of writes, the version ID of an uncontended long copy, a write pipelined after a suspension, a revival after a reclaimed tombstone, and the reuse of a member's ID.
So were `SlowDown` after an effective key change, and the default encryption during an import.
