# Promises that changed at cluster version 5

A model that wrote none of the fixes compared the docs with the promises of 98c747e1, the fourth release. It read the docs and the journal, and tested none of these changes.
A second model, which wrote none of the docs, repeated the comparison after the later fixes. It wrote the fixes for repeated changes, long copies, denials and log targets itself.
A third model, which wrote none of the code or docs, compared the last changes of the docs, and read the costs in their journal entries.
The table has each documented promise that a fix has weakened or changed. Purely stronger ones are omitted, and the [README](../../README.md#known-issues) lists the bugs that still break one.

| Fourth release | Now | Reason |
|---|---|---|
| An overtaken write succeeds before the next overwrite, as a noncurrent version if the bucket has versioning | Once a bucket has had versioning, it gets `SlowDown` | [That version became current](../gateway/overtaken-version-became-current.md) when a client deleted all that it knew |
| A delayed write is refused only if its key has a later one, or its partition has reclaimed a later tombstone | Also if it predates its gateway's knowledge of the bucket by 600 ms, or if the time is uncertain | It undid later writes in [a recreated bucket](../gateway/delayed-write-in-recreated-bucket.md), after [a time step](../gateway/time-step-hid-later-write.md) and with [an old clock sample](../gateway/clock-sample-of-any-age.md) |
| An upload by ffmpeg takes effect although its connection is closed | It is discarded if its successor has been committed or may have been, also at another gateway, or if ffmpeg or another client has replaced or deleted its key since. ffmpeg does not notice | [An earlier playlist replaced the final one](../s3/ffmpeg-playlist-order.md), and [an upload undid a DELETE](../s3/ffmpeg-pipelined-upload-undid-delete.md) |
| A closed connection cancels every DELETE | Not that of ffmpeg | [It never awaits the response](../gateway/ffmpeg-deletes-had-no-effect.md) |
| CompleteMultipartUpload reports an error by its status | After 1.5 s, the SDK for C++ gets a 200 without the version's headers, and an error closes the connection | [That SDK gives up after 3 s of silence](../gateway/completion-silent-during-repair.md) |
| DeleteObjects attempts every key | After 20 s and one 503, the remaining keys get `SlowDown`. A gateway runs 4 large ones of a tenant at a time | [They stopped the other tenants](../gateway/bulk-deletes-stopped-other-tenants.md) |
| A transfer reserves its size | Up to four times that | [Uploads exceeded the memory limit](../gateway/uploads-exceeded-their-reservation.md) |
| A half-closed connection cancels only writes | Also a download that waits behind 6 s of others under a bandwidth limit | [Clients that had left blocked their tenant](../gateway/bandwidth-limit-refused-idle-tenant.md) |
| Writes to the listing shards of a stopping node wait at most 2 s | They can wait longer, and get 503 after 6 s | [The bound made listings omit writes](../listing/orderly-stop-omitted-writes.md) |
| While Vault is down, only requests that need an uncached key get 503 | Every SSE-KMS write does | [Writes under a deleted key were unreadable](../access/write-under-deleted-vault-key.md) |
| Forwarded addresses from outside `trusted_proxies` are ignored | They make the address unknown, so every `Deny` on it applies, and no `Allow` | [Address conditions failed open](../access/unknown-client-address.md) |
| After a revocation, a write that it forbids has taken effect or never does. Only `partition rebuild` completes an undecided one | `device declare-lost` completes it too, and says so | [A saved object answered 503 permanently](../protocol/lineage-of-a-reproposal.md) |
| A bucket log has the request's URI and referer, without a presigned signature or token | Only listed parameters keep their values, a referer loses its query, and both logs cut a key that looks like a presigned URL | [Logs held secrets](../access/secrets-in-bucket-logs.md), [also in keys](../gateway/presigned-url-as-key-in-logs.md) |
| A gateway writes a log object 5 s after its first line | The lines that the replication of log objects causes wait for any other line, and a crash can lose them | [A replicated bucket grew every 5 s](../gateway/replicated-bucket-logs-to-itself.md), and [so did two that log to each other](../gateway/replicated-log-cycles.md) |
| PutBucketLogging needs a target of the same tenant | The key's scope must include it too, and its policy must not deny the delivery | [A scoped key wrote outside its scope](../access/log-target-scope.md), and [no log ever arrived](../access/log-target-that-denies-deliveries.md) |
| Downloads are billed as far as they were transferred | The last, failed write of up to 1 MiB is not billed | [Unsent bytes were billed](../gateway/unsent-bytes-were-billed.md) |
| The backlog of a target ends at `--max-backlog` | It can exceed that by 4,096 events | [A full backlog never drained](../events/full-backlog-never-drains.md) |
| An expiration `Date` applies from that date of cluster time | Time gaps since the rule was set delay it, or for an older rule those since the bucket's creation | [A time step expired objects early](../removals/expiration-date-after-time-step.md), also [under older rules](../removals/expiration-date-of-older-rule.md) |
| A retention ends by cluster time | The controllers' wall clocks must have reached its date too | [Time steps ended retentions early](../objects/retention-across-time-steps.md) |
| Transitions wait for 12 reachable devices | Those must also keep 5% free | [They filled all disks](../removals/transitions-fill-disks.md) |
| An import or failback inserts a version by its date | It lies below every local PUT and DELETE, even if it is really later | [The other cluster's clock decided what was current](../objects/order-without-foreign-clock.md) |
| A DELETE of a null version covers the source's earlier null versions | It covers them at any date. One that the source may have written later [is reported](../objects/null-version-after-delete.md) | [Two clocks decided whether it returned](../objects/import-null-version-clocks.md) |
| A DELETE by an ID of a ringstore cluster that has not arrived succeeds | With a condition it gets `InvalidBucketState`, and so does the 65th of a key with a future date | [The version arrived afterwards](../objects/conditional-delete-before-import.md), and [a mark is bounded](../objects/order-without-foreign-clock.md) |
| Beyond 256 deletes of a key, older absent versions count as deleted | They are `conflicting`, and the command fails | [Versions that nobody had deleted were skipped](../objects/versions-below-mark-limit.md) |
| An import replaces no lock that a client has edited | It merges locks, so a later retention or a hold of the source applies | [A refused retention dropped a hold](../objects/refused-retention-dropped-hold.md) |
| `--wait` succeeds with `absent_at_source` and `changed_during_run`, and `finish` checks nothing | Both need `--accept-differences` for any difference | [A migration served deleted objects](../objects/import-exit-status.md) |
| An import or link stores each version under the bucket's encryption | Weaker encryption needs `--allow-weaker-encryption` | [Copies silently lost their encryption](../access/encryption-of-copies.md) |
| The source's permissions are tested first, and no version fails for them later | A version whose tags or lock a policy hides fails | [It arrived without its lock](../objects/import-of-hidden-locks.md) |
| Sites of cluster version 4 or later replicate | A primary at version 5 waits for its replica's upgrade, and a failback needs 5 at both | [An older replica discards failed changes](../objects/one-version-stopped-replication.md) |
| While a mirrored delete waits, later changes wait with it | Other keys and newer versions continue, so a replica can have a version without an older one | [One version stopped its bucket](../objects/one-version-stopped-replication.md), and [a late one now has a position](../objects/insertion-below-pages.md) |
| A version that is locked at the replica stays | Only until its lock ends. The delete stays queued, and raises `target_behind` | [A switch revived such versions](../objects/dropped-mirrored-deletes.md) |
| No backfill brings a version back to a site that has deleted it | A failback can undo the expiries of either site. Deletes of clients stay | An expiry at one site [hid](../objects/failback-expiry-marker.md) or [removed](../objects/failback-expiry-of-current-version.md) a version that was current at the other |
| A link's marks block every version that the bucket has deleted | Those of an earlier link are void | [A new link never received those versions](../objects/marks-of-earlier-link.md) |
| In a failback, the new primary's tags and locks win | Locks merge, so a hold that only one site has released returns. Tags that only the old site has edited win, and those that both may have edited fail the command | A failback [released a hold](../objects/failback-released-hold.md), [reverted tags](../objects/adoption-of-tags.md) and [chose without a finding](../objects/tag-conflicts-in-a-failback.md) |
| Tags and locks do not change `x-amz-replication-status` | It returns to `PENDING` | [`COMPLETED` ignored a missing lock](../objects/completed-ignored-locks.md) |
| A failback ends only for a failed version, and otherwise waits | It also fails for any difference, and after a minute without progress | It [revived versions](../objects/dropped-mirrored-deletes.md), or [could leave both sites read-only](../objects/failback-unbounded-wait.md) |
| `failover` and `trash restore` return mirrored deletes | Unless the failover answers a tripped breaker, those of clients need `--undelete` | [A restore revived what clients had deleted](../objects/trash-restore-at-two-sites.md), also [during a pause](../objects/paused-removals-revived-mirrored-deletes.md) |
| After a restore, `removals resume` continues the catalog's orders, and its cluster version stays | An unconfirmed restore suspends or cancels them, and activates the highest version | [An old backup revived and destroyed objects](../controller/restored-orders.md) |
| A recovery does not wait for a device that never started | After a forced restore every device counts as started | [The backup can predate its first start](../controller/restore-forgot-first-start.md) |
| `Layout` says which zones and sites the lists survive | It claims only two nodes until the recent objects are confirmed, and below cluster version 5 | [Recent objects were unreadable without a site](../operations/site-verdict-of-recent-objects.md) |
| `target set` replaces the tenants without a question, and a new address resets the authority | Removing a tenant needs a confirmation, and the authority stays | [It discarded backlogs](../events/target-set-discarded-backlogs.md) |
| `node recover-index` finishes for every device of format 5 | With unidentified copies it needs `--discard-unidentified` | [It dropped the copies of earlier releases](../storage/index-recovery-dropped-upgraded-copies.md) |
| A change of classes is refused only if a ring's own objects do not fit | The other ring and the trash count too | [It overfilled the devices](../operations/class-change-overfills-devices.md) |
| `cluster init` without a master key creates an unencrypted cluster | It fails | [New clusters were silently unencrypted](../access/master-key-without-tokens.md) |
| With any two nodes down, the others read and write | A conditional write gets `SlowDown` if both are primaries of its hot partition, and the blobs of its failed writes stay meanwhile | [It could replace a silently lost record](../protocol/silent-record-loss-without-other-primaries.md) |
| After a power loss, starting every process suffices | Pages can get 503 for a minute while another partition lacks a quorum | [The first pages omitted writes](../listing/first-pages-after-outage.md) |
| A long copy fails only if its key or the versioning changes | Also if its source is no longer the version that its headers name | [It lacked that header](../s3/headers-of-a-long-copy.md) |
| DeleteBucket of a deleted bucket gets 404, and `purge cancel` without an order fails | The first gets 503 until the deletion is in force, and the second succeeds and says so | [A repetition could not tell whether the first was in force](../access/repeated-refusal-was-not-in-force.md) |
| A node with its lease refuses a request from its catalog alone | It asks a quorum or the controllers, and answers 503 without both | [Stopped clocks prolong the lease](../access/denial-under-a-stopped-clock.md) |
| A rate limit counts every request, whoever sends it | Only authorized ones | [Other tenants used up the owner's rate](../access/charge-after-the-grant.md) |
| Fewer than 512 waiting requests are not refused | They are once each takes over 5 s | [Such an overload never got 503](../gateway/overload-by-few-connections.md) |
| A request between processes waits until its deadline | A lagging device refuses most of them at once, and its partitions move slowly | [A slow node ran out of memory](../protocol/slow-node-collected-expired-requests.md) |
| A stopping gateway delivers its log lines, or logs their loss | Not those that wait for a confirmation of its catalog. A log can include a request from just before it was enabled | [Such lines were omitted](../gateway/outdated-gateway-omitted-log-lines.md) |
| A gateway believes only `X-Forwarded-For` and `X-Forwarded-Proto` | Also a trusted peer's header of the PROXY protocol | [ffmpeg lost segments behind an HTTP proxy](../s3/ffmpeg-behind-http-proxy.md) |
| `degraded_objects` counts each copy that repair has not found | One on a slow device counts once that answers or is down | [A healthy cluster had degraded objects](../repair/slow-holder-counted-as-missing-copy.md) |
| An old image of an index directory opens, and reports lost data | It is refused if it would cut later segments | [It overwrote the original's copies](../storage/open-reused-container-ids.md) |
| A start that lacks `hole-sequence` reports every hole in a live blob | Those at its start or of 68 KiB. The audit finds the others | [A sparse copy makes shorter holes in intact blobs](../storage/holes-in-live-blobs-were-not-reported.md) |
| `trash restore` returns each version to its position | What a bucket had trashed before it became a replica needs `--undelete` | [Its position is unknown](../objects/order-of-restored-versions.md) |
| After `finish`, lifecycle rules apply to the old dates | A late clock of the source delays them by its offset | [It shortened ages](../objects/age-under-late-source-clock.md) |
| `LastModified` rises with the order of a key's versions | A long copy can be current above versions with later dates | [It failed on a busy key](../s3/long-copy-keeps-id-on-busy-key.md) |
| Deletes work on a full device | That of an absent key gets `SlowDown` while the index lacks space for its compactions. Pages of the trash can take a quarter of the reserve | [Such tombstones kept the device full](../storage/foreign-tombstones-exhausted-the-reserve.md) and [refilled it](../storage/tombstones-refill-freed-device.md), and [expiries paused](../storage/trash-pages-on-full-disks.md) |
| A restore of the trash is not replicated, and no backfill returns a removed version | A backfill fetches an expired version that the primary has restored | [The replica served an older one](../objects/restored-version-never-replicated.md) |
| A removed delete marker goes at the replica too | It stays until the version below it has arrived | [The replica served an overwritten version](../objects/removed-marker-exposed-overwritten-version.md) |
| A failed controller can be removed at once | After 3 s without an answer | [One missed probe counted as a failure](../controller/one-missed-probe-counted-as-a-failure.md) |
| A noncurrent version expires `NoncurrentDays` after its successor | Up to that much later if a version has arrived above one that its source has removed | [An undelete can arrive with the overwrite](../objects/undelete-that-arrived-with-overwrite.md) |
| A failback adopts or declines every change of the old site | It fails for a version that an expired write has replaced | [That version became current](../objects/failback-after-expired-overwrite.md) |
| A repeated import or backfill reads only the metadata of a stored version | Also its copies, and it fails if their bytes are lost | [A run succeeded](../objects/compare-ignored-lost-bytes.md) although the only intact copy was at the source |
| A stopping gateway answers the requests that it has read | It ends ffmpeg's persistent connection without a response, so ffmpeg can add a version | [ffmpeg lost a segment](../s3/ffmpeg-at-a-stopping-gateway.md), and reads no response |
| A stop ends after `shutdown_delay` and `shutdown_timeout` | With a backlog of ffmpeg it takes up to 10 more minutes. Another client's write meanwhile wins over that backlog | [A stop discarded those uploads](../s3/stop-discarded-ffmpeg-backlog.md) |
| A write has no effect after 25 s of silence of its connection | One that ffmpeg has pipelined expires only by the gateway's pauses | [It expired behind ffmpeg's own uploads](../s3/stop-discarded-ffmpeg-backlog.md) |
| `trash restore` removes the delete marker of an expiry | Above a version that an expired write of the other site has replaced, only with `--undelete` | [That write had deleted or overwritten the version](../objects/deferred-expiry-of-a-deleted-key.md) |
| The 25 s are checked directly before the commit | Also before each earlier step, so an upload of up to 8 MiB that has waited that long for its `100 Continue` gets `SlowDown` | [The timeouts of the steps added up](../gateway/timeouts-of-steps-added-up.md) |
| A failed condition gets 412 | An append-only key's write with `If-Match` gets 403, whatever the object's state | [It can never succeed, and clients repeat a 412](../access/append-only-overwrite-with-if-match.md) |
| A valid ID token assumes its role | Above 256 calls of a tenant that wait for one provider at a gateway, it gets 503 | [A silent provider refused other tenants](../access/silent-provider-refused-other-tenants.md) |
| Versions, deletes and tags arrive at the replica whatever its policy says of objects | They wait while it denies the link's key `s3:ReplicateObject`, `s3:ReplicateDelete` or `s3:ReplicateTags`, also by `s3:*` | [Such a Deny had no effect](../access/site-changes-ignored-policy.md) |
| A replica's legal holds follow the primary's | One that the primary has lost in a rebuild stays, and is `different` | [A backfill released it](../objects/backfill-released-lost-holds.md) |
| The lifecycle rules of a replica are suspended | `trash restore` there leaves what they would expire, so a wrong rule must be deleted at both sites | [The replica served what its primary kept expired](../objects/replica-restored-due-versions.md) |
| An incomplete repair is retried when a device returns, and changed keys are inspected every `checkpoint-interval` | After a slow attempt, the retry can take 32 s. A paused node delays the steps in progress for about 5 s, and a down device is sampled after 15 s | [Retries took all the time of slow nodes](../repair/retries-starved-slow-nodes.md) |
| A link that is silent for `node-down-after` is reported | Each stall of the probing node can delay that by as much, and a node that always stalls reports none | [A slow node reported working links as broken](../controller/stalled-prober-reported-broken-links.md) |

The docs of the fourth release also promised more than its code did. These promises are weaker, and the behavior is unchanged or better.

| Fourth release | Now | Reason |
|---|---|---|
| A restore keeps every acknowledged change | Only one with the nodes' catalogs | [No copy of the others is left](faults-without-a-fix.md) |
| A partition waits for absent voters if most have lost power | Whenever it lacks a trusted quorum | [One disk image suffices to lose a write](../protocol/trusted-quorum.md) |
| There are bounds on every queue from gateway to disk | The docs name each bounded queue | [A slow node's were unbounded](../protocol/slow-node-collected-expired-requests.md) |
| A quota sees other gateways' writes within 2 s | After a fault, once the listings have converged | Usage comes from the listing index |
| A slow receiver or replica delays no write | Until its backlog has filled the disks | A backlog without a limit needs space |
| `removals log` shows each removal, and only one package removes data | Except for mirrored deletes | They repeat a client's DELETE or a logged expiry of the other site, under [the same permit](../objects/mirrored-delete-permit.md), and `trash list` shows them |
| An unreadable block costs an index recovery only the copies in it | A small copy of an earlier release also needs the block with its header | [That release wrote no labels](../storage/index-recovery-dropped-whole-frame.md) |
| Until the activation a process can go back | Not a controller to the third release, after a leader of the fourth has refused a rate limit | [That entry forks the catalog](../controller/refused-commands-in-the-log.md) |
| A bucket has 1,000 lifecycle rules | All of its configuration documents must fit into 2 MiB | The fourth release had the same `MaxConfigurationSize` |
| A rolling restart behind a balancer causes no client error | Except for ffmpeg with `-http_persistent 1` on a direct connection or a port in TCP mode, which can exit with an error | [It repeats no DELETE](../s3/stop-discarded-ffmpeg-backlog.md), and [only a proxy in HTTP mode can move its requests](../s3/ffmpeg-live-stream-aborted-by-restart.md) |
| The keys, a backup of any age and the data disks recover the cluster | Not the cold objects, if the backup predates the cold ring and no node has a catalog. Its partitions answer 503, and their rebuild can lose most objects | [The ring that replaces it has other lists](../controller/replacement-cold-ring.md) |
