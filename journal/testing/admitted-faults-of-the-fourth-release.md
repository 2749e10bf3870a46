# The faults that the fourth release admitted

Models listed every fault that the journal, the docs and the tests of 98c747e1 admitted. Most were called limits. A model that wrote none of the docs compared each with the code, the tests
and the journal of cluster version 5, by reading. Rows that described one fault are merged. The [leads](leads-of-the-fourth-release.md) and the
[contradictions](contradictions-of-the-fourth-release.md) have their own tables.

| Class | Meaning |
|---|---|
| Fixed | The linked entry has the cause and the test. |
| Open | A bug with an expected-failure test, which the [README](../../README.md#known-issues) names. |
| No fix | The linked entry shows why, and the [README](../../README.md#faults-without-a-fix) says so. |
| Limit | It loses and revives nothing, gives no wrong answer, opens no hole and keeps the brief. |
| Refuted | It does not happen. |

## Lost or revived data

| Fault | Class | Evidence |
|---|---|---|
| Below cluster version 4, a recent disk image loses writes, also after the activation | Open | [Attempt and proof](../protocol/version-3-losses-have-no-fix.md). `TestReadFromRecentImageWhileOtherHoldersAreDown` and six more stay expected failures. |
| A write whose client has left undoes a later one, because its delay is invisible | No fix | [The cases](../gateway/late-writes-that-look-new.md) |
| The same after a step of reference time | Fixed | [Entry](../gateway/time-step-hid-later-write.md) |
| The same after a takeover, if the previous coordinator had missed that step | Fixed | [Entry](../gateway/missed-time-step-hid-later-write.md) |
| A delayed PUT undoes the DELETE of an absent key | Refuted | That DELETE stores a tombstone: `TestDelayedRequests/overtaken-writes` |
| An overtaken version becomes current when the one above it is deleted | Fixed | [Entry](../gateway/overtaken-version-became-current.md) |
| ffmpeg's earlier playlist replaces the final one, and its upload undoes a DELETE | Fixed | [At one gateway](../s3/ffmpeg-playlist-order.md) |
| The same through two gateways, or from ffmpeg's send buffer | Open | [Two gateways](../s3/ffmpeg-playlists-at-different-gateways.md) within about a millisecond, and [the send buffer](../s3/ffmpeg-backlog-undoes-later-writes.md). Each entry has its test and its argument. |
| ffmpeg's last segments are lost on a persistent connection | Fixed | [Entry](../s3/ffmpeg-exit-discarded-segments.md) |
| The same behind an HTTP proxy | Open | [They never leave its host](../s3/ffmpeg-behind-http-proxy.md): `TestPipelinedUploadsBehindHAProxyOutlastTheirClient`. The example balancers have a port in TCP mode. |
| The write of another client that closes before the response is discarded | Limit | It was never acknowledged. |
| A coordinator's disk silently loses a record, and a conditional write replaces the object | Fixed | [Entry](../protocol/silent-record-loss-without-other-primaries.md) |
| The same for reads and for writes without a condition | Open | The same entry. `TestReadAfterSilentRecordLossWithoutOtherPrimaries` stays an expected failure. |
| A virtual machine that resumes with old memory outvotes absent holders | No fix | [Argument](faults-without-a-fix.md) |
| `trash restore` cannot decide for some trash and delete markers of the first release | No fix | [Their records do not say](../removals/old-trash-blamed-clients.md). The command fails and names the keys. |
| After many deletes of one key, an import or failback omits a version and succeeds | Fixed | [Entry](../objects/versions-below-mark-limit.md). The command fails, and names it. |
| A gap in the queue loses a client's delete, so a failover revives the version | Fixed | [Entry](../objects/dropped-mirrored-deletes.md) |
| The same for an expiry, a null version, or over 256 deletes | Fixed | [Entry](../objects/lost-expiry-at-the-replica.md). Beyond 256 removals the version is reported, and the entry shows why. |
| A delete with a governance bypass, or before the release of a hold, never arrives | Fixed | [It stays queued](../objects/dropped-mirrored-deletes.md), so a version with another store's ID needs no second DELETE either. |
| With skewed clocks, an import revives a deleted null version | Fixed | [Entry](../objects/import-null-version-clocks.md) |
| It skips a newer one without a finding | Fixed | [Entry](../objects/null-version-after-delete.md) |
| A migration keeps what the source has deleted, and succeeds | Fixed | [Entry](../objects/import-exit-status.md) |
| The old primary takes writes after a failover | No fix | [Argument](faults-without-a-fix.md) |
| The failback cannot adopt a version below about 100 newer ones | Fixed | [Entry](../objects/insertion-below-pages.md) |
| The failback replaces acknowledged locks and tags | Fixed | [Locks](../objects/failback-released-hold.md), [tags](../objects/adoption-of-tags.md) |
| The same if both sites have edited the tags | Fixed | [It is a conflict](../objects/tag-conflicts-in-a-failback.md). |
| A restore drops later buckets for good | Fixed | [Entry](../controller/dropped-buckets.md) |
| Their copies are not repaired or moved | Fixed | [Entry](../repair/copies-of-dropped-bucket.md) |
| A move after a restore by the second release lets former voters serve | No fix | [It left no evidence](../controller/restore-below-version-3.md) |
| After a rollback that no node can show, a bucket ID repeats once in 8 million | No fix | [The rollback is invisible](faults-without-a-fix.md), and [IDs have 64 bits](../controller/random-ids-above-restore-gap.md) |
| `status` claims a zone or site that recent cold objects need | Fixed | [Entry](../operations/site-verdict-of-recent-objects.md) |
| `partition rebuild`, `device declare-lost` and `drop-lost-pages` can lose writes, revive deletes or drop locked versions | Limit | They follow the loss of more disks than the brief covers. Each states the loss, and needs a confirmation. |

## Wrong answers

| Fault | Class | Evidence |
|---|---|---|
| A PUT to an overloaded listing shard gets `ServiceUnavailable`, and is saved | No fix | An [unknown outcome](faults-without-a-fix.md) |
| A stalled or firewalled listing coordinator is skipped, so pages lack writes | Limit | The brief lets listings lag during a fault. |
| The first page after such a pause waits 5 s | Open | [A shorter wait omits writes](../listing/wait-for-silent-coordinator.md): `TestFaultOfOneNodeCausesNoLastingWait` |
| Below cluster version 4, a page omits a write after a shard's move | No fix | [Entry](../protocol/version-3-losses-have-no-fix.md) |
| `status` counts degraded objects beside a slow node | Fixed | [Entry](../repair/slow-holder-counted-as-missing-copy.md) |
| Its estimate counts transitioned objects as replicated | [Fixed](../operations/estimate-of-cold-class-objects.md) | `TestEstimateOfDegradedColdClassObjects` |
| It omits a cold blob that has lost its anchor and fragments | Fixed | [Entry](../repair/blob-without-anchor-was-not-counted.md) |
| A quota is checked against a usage that lacks a suspected primary's updates | Limit | Quotas are soft, and follow the listings after a fault. |
| A replica holds another value under the same record version | Limit | Checksums exclude that for a disk, so it takes a node that lies. The weekly comparison corrects it. |
| A long copy to a busy key lacks its version ID, or fails | Fixed | [Entry](../s3/long-copy-keeps-id-on-busy-key.md) |
| Every long copy lacks its source's version and its encryption | Fixed | [Entry](../s3/headers-of-a-long-copy.md) |
| It lacks `x-amz-expiration` | Limit | The headers precede the commit that fixes the date, and HEAD returns it. |
| A presigned URL with the JavaScript SDK's default checksum accepts any body | No fix | [The URL is the same](../s3/presigned-empty-checksum.md) with and without a body. |
| `aws s3 sync --exact-timestamps` downloads everything | No fix | [Whole seconds made three clients keep stale bytes](../s3/listed-milliseconds.md). |
| A slow download with a large receive buffer is cut off | No fix | [It looks like a client that has stopped](../gateway/slow-download-in-large-steps.md). |
| A proxy repeats a committed write, which then gets 412 or `SlowDown` | No fix | [Argument](faults-without-a-fix.md) |
| Rolled-back controllers serve an old catalog until a node with the change polls, or for good after 8,192 further revisions | No fix | [Argument](faults-without-a-fix.md) |
| During an import, a reader sees an older version | No fix | [Argument](faults-without-a-fix.md). No write of this cluster is undone. |
| An import verifies some versions only by size | No fix | [The source has no digest](faults-without-a-fix.md). |
| `COMPLETED` ignores later tags and locks | Fixed | [Entry](../objects/completed-ignored-locks.md) |
| The lag omits the backfill | Limit | `list` and `failover` show the backfill, and its versions are not `COMPLETED`. |
| A repeated DeleteBucket, `purge cancel` or `purge order` is refused before the first is in force | Fixed | [Entry](../access/repeated-refusal-was-not-in-force.md) |
| `verify` tells an observer that partitions are unreadable | Fixed | [Entry](../operations/verify-of-an-observer.md) |
| With two zones the health is `ok`, although a zone's loss loses objects | Limit | The first line says so, and two nodes are survived. |
| A crash or restore lowers the bills, and hides a key's last use | Limit | Both are lower bounds by their definition, and no tenant pays too much. |
| Bucket IDs above 2^53 follow the restore of a very old backup | Limit | The JSON is exact. |

## Security

| Fault | Class | Evidence |
|---|---|---|
| Below cluster version 4, a write outlives the revocation of its key | No fix | [Entry](../protocol/version-3-losses-have-no-fix.md) |
| Members from below version 4 have no nonce, so two forced restores can repeat an ID | No fix | [Their certificates and disks have only the ID](../controller/reused-node-id.md). |
| A revocation or bucket change times out, and CreateBucket gets 503 without a quorum | Limit | The command fails, new requests are refused, and a repetition waits again. |
| After stopped clocks, a gateway denies by an old catalog for 3 s | Fixed | [Entry](../access/denial-under-a-stopped-clock.md) |
| Someone who can rewrite records can swap encrypted objects | Limit | That is a node that lies. Encryption covers disks that leave the cluster. |
| A stolen disk shows names, metadata and checksums | Limit | Only contents are promised to be encrypted. |
| Address conditions fail open behind a proxy that is not listed | Fixed | [Entry](../access/unknown-client-address.md) |
| The same if it adds no address, or a listed one passes on its clients' headers | No fix | [Argument](faults-without-a-fix.md) |
| A trusted proxy connects by plain HTTP | Limit | The operator has declared that connection trusted. |
| A copy between stores silently gets weaker encryption | Fixed | [Entry](../access/encryption-of-copies.md) |
| It gets no ACL or policy | Limit | It is private until its owner shares it. |
| The runbook for a stolen host omits the master key | Fixed | [The runbook](../../docs/runbooks.md#a-stolen-host) names every secret. |
| A leaked master key decrypts earlier objects | Limit | No rotation can take back a key for bytes that were copied with it. |
| Plaintext stays after `encryption enable` | Limit | Only later writes are promised. Two cases that broke that are fixed: [an import](../access/plaintext-of-an-import.md) and [a returning controller](../access/secrets-in-a-returning-controller.md). |
| A forced restore loses revocations, and an administrator can create a forgotten key again | No fix | [Argument](faults-without-a-fix.md) |
| Ending a restored move makes a revoked certificate valid | Fixed | [Entry](../access/revoked-node-returned-with-its-certificate.md) |
| A gateway's crash loses bucket log lines without a count | Limit | Delivery is best effort, as in Amazon S3. |
| PutBucketLogging accepts a target that denies every delivery | Fixed | [Entry](../access/log-target-that-denies-deliveries.md) |
| It accepts one that has no grant yet | Limit | So does Amazon S3, and the operator's metric counts the lines. |
| The holder of a key forges the `subject` of its sessions | Fixed | [Entry](../access/subject-of-a-computed-session.md) |
| A session cannot be revoked singly, and a withdrawn signing key or Vault key works for minutes | Limit | Each has a stated bound. [Writes](../access/write-under-deleted-vault-key.md) now confirm their Vault key. |
| One tenant fills a shared target's backlog | Limit | The gap event names the buckets, and an administrator decides who shares a target. |
| A gateway that cannot reach the counting node applies the whole rate limit | Limit | It is the stated behavior, and admission still protects the other tenants. |

## Crashes, hangs and stuck states

| Fault | Class | Evidence |
|---|---|---|
| A slow node collects seals, accepts and scans until its memory is exhausted | Fixed | [Entry](../protocol/slow-node-collected-expired-requests.md). It was not repeated on 240 machines. |
| It still admits a whole burst | Open | [Fixed for the methods of a voter](../protocol/burst-of-abandoned-handlers.md), but not for those that wait for other nodes: `TestBurstOfAbandonedHandlersIsBounded` |
| The cluster does not return to `ok` while it is slow | Open | [It recurred on 48 nodes](../measurements/48-nodes-with-slow-ones.md). `TestMoveOfSlowFirstPrimaryFinishes` shows one remaining cause. |
| A slow node keeps coordinating | Fixed | [Entry](../protocol/slow-device-kept-coordinating.md). It still receives its copies. |
| A key whose first write failed twice answers 503 for good | Fixed | [Entry](../protocol/lineage-of-a-reproposal.md) |
| So does a saved object after the loss of two nodes | Fixed | The same entry |
| So does an old proposal without a predecessor | Limit | It takes a record of an earlier cluster version. `device declare-lost` ends the wait. |
| After a power loss, one absent node keeps its partitions at 503 | No fix | [Its voters may be disk images](../protocol/trusted-quorum.md). Nothing is lost, and the README's limits say so. |
| An original disk that was once a replacement does not count in partitions that it has joined since | Limit | It follows three emptied disks. The partition answers 503, and a rebuild uses that disk's records. |
| Original disks count as old after a restore | Fixed | [Entry](../controller/original-disks-after-restore.md) |
| A restored move to dead nodes cannot be aborted | Fixed | [Entry](../controller/announced-commits.md) |
| Both after a restore without the nodes' catalogs | Open | `TestReturnOfAReplacedDiskIsRecognizedAfterUnconfirmedRestore`, `TestMoveIsAbortedAfterARestoreUnlessItsCommitMayBeLost` |
| Restores with a late clock lower the ring epoch | Fixed | [Entry](../controller/epoch-from-disks.md) |
| A listing shard cannot move off devices without a reserve | Fixed | [Entry](../listing/move-without-reserve.md) |
| A process that was off while all controller addresses changed needs an edit | Limit | It knows no address that answers. [The edit](../controller/edit-before-the-first-use.md) now always applies. |
| A waiting delete at the replica stops all later changes | Fixed | [Entry](../objects/one-version-stopped-replication.md) |
| A failback leaves both sites read-only without end | Fixed | [Entry](../objects/failback-unbounded-wait.md) |
| Another bucket's events fail it | Fixed | [Entry](../objects/other-bucket-failed-a-failback.md) |
| A canceled purge has ended a link or import | Limit | `status` reports it, and no version is lost. |
| Deletes get 503 during an index compaction | Fixed | [Entry](../storage/deletes-refused-during-index-compaction.md) |
| Tombstones exhaust the reserve | Fixed | [Entry](../storage/tombstones-exhausted-the-reserve.md) |
| Very many missed tombstones keep a device full | Open | Those of [one partition](../storage/tombstones-refill-freed-device.md): `TestPartitionWhoseTombstonesExceedHeadroom`. Those of [many](../storage/open-level-0-of-missed-tombstones.md) are fixed |
| Deletes and reads end if another program takes all freed space | Open | `TestElectionsCommitAfterDeletesHaveUsedTheirShare` |
| The expiry of many versions pauses on full devices | Fixed | [Entry](../storage/trash-pages-on-full-disks.md) |
| A replicated bucket that logs to itself grows every 5 s | Fixed | [Entry](../gateway/replicated-bucket-logs-to-itself.md) |
| Two that log to each other still grow | Fixed | [Entry](../gateway/replicated-log-cycles.md) |
| Deleted buckets fill a tenant's catalog | Open | `TestTenantCreatesBucketAfterManyDeletions` |
| While an event queue has no quorum, checkpoints wait and a busy key gets `SlowDown` | Limit | It refuses writes instead of losing their events. |
| A node cannot start without the controllers, nor they without half of the witnesses | Limit | Running nodes serve, and nothing is lost. |
| An upgrade from below version 3 waits for every node | Limit | `status` names them, and a lost one can be revoked. |
| A restore leaves the backlog of a later target on the disks | Limit | It takes space, at most that of `--max-backlog` events. |

## Other promises

| Fault | Class | Evidence |
|---|---|---|
| A paused node applies mirrored deletes after its permit | Fixed | [Entry](../objects/mirrored-delete-permit.md) |
| The first burst of an overload waits over 5 s instead of getting 503 | Open | `TestLatencyOfAdmittedRequestsInOverload`. [An overload by few connections](../gateway/overload-by-few-connections.md) is fixed. |
| Slow transfers take another tenant's memory | Open | `TestSlowTransfersRefuseAnotherTenantBelowItsFairShare` |
| A breaker trips below its limit | [Fixed](../removals/deferred-removals-stay-in-window.md) | `TestDeferredRemovalsLeaveTheWindowOnTime` |
| A restore postpones the weekly comparison | Fixed | [Entry](../repair/comparison-lost-in-restore.md) |
| One slow transfer delays a bucket's replication | Open | `TestSlowTransferDelaysOtherKeys` |
| The docs claim a bound on every queue, and omit that nodes ran out of memory | Fixed | The claim is gone, and the README's limits name both results of that run. |
| The brief's load was never served without errors, and only the first release ran on 1,000 nodes | Limit | No answer was wrong. The target stays unproven, as the README says. |
| `paused-transition` timed out with 24 devices, and lost its flag | Refuted | [The scenario's own delay](../performance/many-devices.md#the-scenarios) caused it. The flag is back, and one run has passed. |
| An overtaken write gets `SlowDown` without an overload | Limit | It has no effect, and the SDKs retry. |
| A lost disk takes its removal log with it | Limit | The command says how far back the log is complete. |
| An index recovery leaves objects a copy short for about 28 hours | Limit | The operator chooses that over a copy across the network, and a second failure is still repaired at once. |
| The default event backlog lasts 7 minutes at the brief's rate | Limit | It is a flag, and a gap event reports the loss. |
| Behind nginx, a handshake during a restart gets 502 | Limit | No request was sent. |
| A trash restore is not replicated | Limit | The version shows `FAILED`, and [the restore works at both sites](../objects/trash-restore-at-two-sites.md). |
| A tenant's own key cannot be created again after a forced restore | Limit | The tenant creates another. |
| A distant gateway keeps a tenant below its rate limit | Limit | A limit is no guarantee of that rate. |
