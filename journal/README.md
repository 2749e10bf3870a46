# Journal

One entry for each decision or bug: the problem, every option with its numbers, and the wrong guesses. An entry describes the code
of its day; [docs/](../docs) describes the present. After adding one, run `scripts/index-journal > journal/README.md`.

## access

- [A write with If-Match revealed an absent key](access/absence-in-conditional-writes.md)
- [Root keys, key scopes and policies that cannot apply](access/access-key-scopes.md)
- [BlockPublicAcls, ownership and quotas were checked only when a write began](access/acl-and-quota-at-commit.md)
- [Ambiguous input is refused, not reinterpreted](access/ambiguous-input.md)
- [A Version 2 presigned URL for one version read the current one](access/ambiguous-version-2-query.md)
- [An append-only key's overwrite with a true If-Match got 412](access/append-only-overwrite-with-if-match.md)
- [An append-only key replaced the parts of other uploads](access/append-only-parts.md)
- [Catalog lease](access/catalog-lease.md)
- [Denied requests used the owner's rate and were billed](access/charge-after-the-grant.md)
- [Requests that a later decision denied used the owner's rate](access/charge-after-the-last-decision.md)
- [A conditional write kept a read permission that had been withdrawn](access/comparison-access-at-commit.md)
- [CompleteMultipartUpload ignored a later denial of a header](access/completion-ignored-denied-header.md)
- [CompleteMultipartUpload committed attributes that the policy denied](access/completion-ignored-new-denial.md)
- [Policy conditions did not see what a request does](access/condition-key-values.md)
- [If-Match disclosed objects to a requester who may not read them](access/conditional-write-disclosure.md)
- [A running console kept an expired certificate](access/console-certificate-renewal.md)
- [A gateway that missed a withdrawal commits a copy](access/copy-commit-at-stale-gateway.md)
- [A copy committed after its source had denied the read](access/copy-source-at-commit.md)
- [After stopped clocks, a gateway denied requests by an old catalog](access/denial-under-a-stopped-clock.md)
- [Denied calls of STS and IAM used the tenant's request rate](access/denied-query-calls-used-the-rate.md)
- [GetObjectAcl reported grants that were not in effect](access/disabled-acls-were-reported.md)
- [A download outlasted the revocation of its key](access/download-after-revocation.md)
- [An SSE-KMS version arrived as SSE-S3 or as plaintext](access/encryption-of-copies.md)
- [A custom claim replaced `sub` or `aud`](access/exact-claims.md)
- [An interrupted join used up its token](access/interrupted-join-used-token.md)
- [Invalid documents of a restricted key escaped the rate limits](access/invalid-documents-of-restricted-keys.md)
- [Invalid retention and legal-hold documents escape the rate limits](access/invalid-lock-documents-escape-rate-limits.md)
- [A request with an invalid escape was missing from the bucket log](access/invalid-path-missing-from-bucket-log.md)
- [Joining hosts, and the life of their certificates](access/join-tokens.md)
- [SSE-KMS: one cached wrapping key per gateway and named key](access/key-service.md)
- [The revocation of a root key did not name the keys that it had created](access/keys-of-a-revoked-root-key.md)
- [One label made ListAccessKeys unreadable](access/label-outside-xml.md)
- [A revoked link key still added and deleted versions](access/link-key-at-the-commit.md)
- [A scoped key created log objects in another bucket](access/log-target-scope.md)
- [PutBucketLogging accepted a target whose policy denies every delivery](access/log-target-that-denies-deliveries.md)
- [A cluster that was set up without tokens stored plaintext](access/master-key-without-tokens.md)
- [The read-only administrator is a role, not a flag](access/observer.md)
- [Credentials issued without tokens ignored `certificate_lifetime`](access/offline-certificate-lifetime.md)
- [An import committed plaintext after `encryption enable`](access/plaintext-of-an-import.md)
- [Presigned URLs reached the logs as a copy source or a bucket name](access/presigned-urls-in-copy-sources.md)
- [Signing keys were fetched over plain HTTP](access/provider-transport.md)
- [QuotaExceeded disclosed the owner's usage](access/quota-error-disclosed-usage.md)
- [An upload that the rate limit refused changed its bucket](access/rate-refusal-changed-the-bucket.md)
- [Above the request rate, DeleteObjects got 200 and deleted nothing](access/rate-refusal-of-delete-objects.md)
- [A copy with invalid credentials was missing from the source's log](access/refused-copies-in-logs.md)
- [A repeated catalog change succeeded before it was in force](access/repeated-change-was-not-in-force.md)
- [A repeated completion ignored a denied ACL header](access/repeated-completion-ignored-denial.md)
- [A spent token added a removed controller again](access/repeated-controller-join.md)
- [A used token gave a revoked host the credentials of its replacement](access/repeated-join-obtained-other-node.md)
- [A repeated join permitted the format of an unmounted disk](access/repeated-join-permitted-format.md)
- [A repeated cancellation or deletion was refused before the first was in force](access/repeated-refusal-was-not-in-force.md)
- [A policy that required an ACL refused multipart uploads](access/required-acl-refused-multipart-uploads.md)
- [Not changed: a policy that requires a tag or a lock refuses multipart uploads](access/required-tag-refuses-multipart-uploads.md)
- [Reinstating a write took a round for each tenant](access/revision-confirmation-per-tenant.md)
- [Empty controllers served a revoked administrator](access/revoked-administrator-rejoined.md)
- [A gateway without controllers answered a revoked key](access/revoked-key-at-stale-gateway.md)
- [Ending a restored move made a revoked certificate valid again](access/revoked-node-returned-with-its-certificate.md)
- [A revoked gateway or node answered writes with 500](access/revoked-process-answered-500.md)
- [A revoked gateway or node was ready](access/revoked-process-was-ready.md)
- [Revoked keys of tenants take no space](access/revoked-tenant-keys.md)
- [Authorization that depends on the object](access/s3-authorization.md)
- [A returning controller kept plaintext secrets in its log](access/secrets-in-a-returning-controller.md)
- [Bucket logs held SSE-C keys, signatures and tokens](access/secrets-in-bucket-logs.md)
- [A session policy was accepted with a Deny that could never apply](access/session-denial-without-effect.md)
- [One tenant's silent identity provider refused other tenants](access/silent-provider-refused-other-tenants.md)
- [A silent Vault made a gateway refuse unrelated requests](access/silent-vault-held-slots.md)
- [The other site's changes ignored the replica's policy](access/site-changes-ignored-policy.md)
- [Controllers with slow disks issued no token](access/slow-controllers-issued-no-credentials.md)
- [A gateway without controllers answered from its stale catalog](access/stale-catalog-answers.md)
- [A gateway without controllers kept applying a removed Deny](access/stale-denial.md)
- [A stale gateway showed that a key was absent](access/stale-gateway-disclosed-absence.md)
- [A gateway without controllers kept refusing under removed settings](access/stale-refusals.md)
- [A node exited just after its revocation was canceled](access/stale-revocation-at-follower.md)
- [STS refused parameters in the query string](access/sts-parameters-in-the-query.md)
- [The holder of a key could put any subject into the access log](access/subject-of-a-computed-session.md)
- [Temporary credentials without stored state](access/temporary-credentials.md)
- [A restarted controller serves the token calls of a revoked administrator](access/token-calls-at-restarted-controller.md)
- [`token list` succeeded for a revoked administrator](access/token-list-of-a-revoked-identity.md)
- [One use of a token admitted several hosts](access/token-reused-by-hosts.md)
- [Gateways report traffic and key uses to the controllers once a minute](access/traffic-accounting.md)
- [The client of a trusted proxy is resolved once, before anything reads it](access/trusted-proxies.md)
- [An unsigned DeleteObjects took gigabytes through any bucket with a policy](access/unauthorized-delete-objects.md)
- [A failed fetch of signing keys was reported as an invalid token](access/unavailable-signing-keys.md)
- [Two unchecked subjects of sessions](access/unchecked-session-subjects.md)
- [The packaged gateway could read the node's credentials](access/units-shared-credentials.md)
- [Address conditions failed open behind an unlisted proxy](access/unknown-client-address.md)
- [An unrelated change of the source's bucket fails a waiting copy (open)](access/unrelated-change-fails-waiting-copy.md)
- [The usage of a tenant included a bucket that denied it](access/usage-of-denied-buckets.md)
- [Unsigned downloads made a gateway refuse valid ID tokens](access/web-identity-share.md)
- [Writes were acknowledged under a Vault key that was gone](access/write-under-deleted-vault-key.md)

## controller

- [An abandoned election made a complete log count as incomplete](controller/abandoned-election-needed-the-witnesses.md)
- [The ID gaps of confirmed restores accumulated](controller/accumulated-restore-id-gaps.md)
- [After a restore, a move to dead nodes could not be aborted](controller/announced-commits.md)
- [After several forced restores, later buckets did not count as dropped](controller/bucket-ids-from-disks.md)
- [Controllers that go back in time](controller/catalog-forks.md)
- [Why 385 MB of bucket documents cost 4 to 6 GB](controller/catalog-memory.md)
- [An earlier release could receive a catalog of cluster version 3](controller/catalog-reply-after-activation.md)
- [A node exited if it needed a catalog snapshot on a full filesystem](controller/catalog-snapshot-on-full-filesystem.md)
- [A gateway that had missed the cold ring refused a cold bucket](controller/cold-bucket-at-stale-gateway.md)
- [A gateway that had missed the cold ring stored cold classes as STANDARD](controller/cold-class-write-at-stale-gateway.md)
- [A gateway without the controllers could not pass the creation of the cold ring](controller/cold-ring-at-stale-gateway.md)
- [A controller exited on a full filesystem](controller/controller-full-filesystem.md)
- [Checksums and digests for the controllers' state](controller/controller-log-format.md)
- [Upgrading the controllers from format 1](controller/controller-migration.md)
- [How a controller with an old or empty disk rejoins](controller/controller-rejoin.md)
- [What goes through the Raft log](controller/controller-volatile-state.md)
- [A delayed start request ended the next process](controller/delayed-start-request.md)
- [Deleted buckets used up `tenant-catalog-bytes`](controller/deleted-buckets-fill-catalog.md)
- [Every encryption key derives from one recovery key](controller/derived-encryption-keys.md)
- [Device classes](controller/device-classes.md)
- [A gateway kept a catalog that a restore had discarded](controller/discarded-catalog-of-gateway.md)
- [A disk that was emptied after a discarded move voted as intact](controller/discarded-disk-losses.md)
- [Moves that waited for a rebuild order used up the move limits](controller/discarded-moves-used-limits.md)
- [A restore dropped later buckets for good](controller/dropped-buckets.md)
- [An unused machine ignored an edit of `controllers`](controller/edit-before-the-first-use.md)
- [A second restore let the voters of a discarded placement serve](controller/ended-order-of-discarded-placement.md)
- [A restore with a late clock left the ring epoch below those on the disks](controller/epoch-from-disks.md)
- [Two restores issued the same revisions, and a revoked key still wrote](controller/equal-restore-revisions.md)
- [A node with a failed state directory kept its partitions](controller/failed-state-directory.md)
- [Faster suspicion, and disks that answer late](controller/failure-detection.md)
- [Every upload by ffmpeg was discarded](controller/ffmpeg-uploads-discarded.md)
- [Confirming a restored import that had been finished revived deleted objects](controller/finished-import-after-restore.md)
- [A forced restore discarded the newest catalog](controller/forced-restore-dropped-catalog.md)
- [A restore after a fork locked nodes out](controller/fork-restore-locked-out-nodes.md)
- [After the restore of a fork, emptied former voters voted as intact](controller/forked-disk-losses.md)
- [The last heartbeat of a dead node counted as new](controller/heartbeat-dated-after-arrival.md)
- [Without controllers, a disk that had hung never served again](controller/hung-disk-without-controllers.md)
- [A hung disk on the leader stopped the control plane](controller/hung-leader-disk.md)
- [A restore hid the loss of a disk whose start was interrupted](controller/interrupted-start-hid-loss.md)
- [A stopping leader abandoned a late transfer](controller/late-leadership-transfer.md)
- [Controllers and nodes wrote their state into a bare mount point](controller/lazily-unmounted-state.md)
- [A leader that could not write its master key stopped the cluster](controller/leader-that-cannot-store-the-key.md)
- [After a restore had lost the versioning, a PUT replaced a key's only version](controller/lost-versioning-of-null-version.md)
- [A random nonce binds certificates and disks to their member](controller/member-nonces.md)
- [A move let the voters of a discarded placement serve old objects](controller/move-after-discarded-placement.md)
- [A leader at its previous address counted as working](controller/moved-leader-counted-as-working.md)
- [Finding nodes that run but cannot be reached](controller/node-reachability.md)
- [The nodes are witnesses of the controllers' history](controller/nodes-as-witnesses.md)
- [One missed probe made a voter count as failed](controller/one-missed-probe-counted-as-a-failure.md)
- [Open bugs of forced restores](controller/open-limits-of-forced-restores.md)
- [Open: faults after a restore without the nodes' catalogs](controller/open-unconfirmed-restores.md)
- [Original disks restore no quorum after a restore of the controllers](controller/original-disks-after-restore.md)
- [A pending bucket creation was never confirmed](controller/pending-creation-was-never-confirmed.md)
- [Concurrent heartbeats could lower the Raft term](controller/raft-heartbeat-term-race.md)
- [Random bucket IDs exceeded the gap of a restore](controller/random-ids-above-restore-gap.md)
- [A rebuild dropped acknowledged writes while it installed its source](controller/rebuild-dropped-changes-in-its-install.md)
- [A rebuild after a restore omitted intact records](controller/rebuild-omitted-discarded-records.md)
- [A refused command forked the catalog in an upgrade](controller/refused-commands-in-the-log.md)
- [Refused bucket documents passed through Raft](controller/refused-documents-in-raft.md)
- [rclone could not upload a file without controllers](controller/repeated-creation-needed-controllers.md)
- [A restore that had succeeded reported "the cluster is already initialized"](controller/repeated-restore-reported-a-conflict.md)
- [A cold ring that replaced a lost one served as empty](controller/replacement-cold-ring.md)
- [`scenario chaos` passed after a node had crashed](controller/restart-hid-crash.md)
- [A restore without the nodes' catalogs reused epochs and IDs](controller/restore-below-disk-epochs.md)
- [A backup from before cluster version 3 gave stale reads](controller/restore-below-version-3.md)
- [A restore forgot two first starts, and a disk image outvoted those devices](controller/restore-forgot-first-start.md)
- [Successive restores ran ahead of the clock's ring epoch](controller/restore-gaps-accumulated.md)
- [A second restore lowered the revision, and a gateway accepted a revoked key](controller/restore-lowered-revision.md)
- [The restore of a newer backup stayed below the epochs of an earlier restore](controller/restore-of-newer-backup.md)
- [All nodes crashed after a restore that predated the cold ring](controller/restore-without-cold-ring.md)
- [A restored catalog hid the copies on drained devices](controller/restored-drained-devices.md)
- [An abort after a restore let the former voters serve old objects](controller/restored-moves.md)
- [A restored backup reopened imports, links, purges and lifecycle rules](controller/restored-orders.md)
- [A restored rebuild order permitted a second rebuild](controller/restored-rebuild-order.md)
- [A rollback reused a bucket ID](controller/reused-bucket-id.md)
- [A forced restore issued a node ID again](controller/reused-node-id.md)
- [Ring: exact balance against movement](controller/ring-movement.md)
- [Sites: a second level of failure domain](controller/ring-sites.md)
- [Zones: an even spread against weighted shares](controller/ring-zones.md)
- [Rolled-back controllers acknowledged changes](controller/rolled-back-controllers-acknowledged.md)
- [A slow disk on the leading controller stopped all changes](controller/slow-leader-disk.md)
- [A device stayed offline if its disk was slow during its start](controller/slow-restart-was-not-repeated.md)
- [A slow state directory made its node go down and up without end](controller/slow-state-directory-flapped.md)
- [A controller installed one snapshot in a loop](controller/snapshot-install-loop.md)
- [Old down marks failed every PUT without a controller majority](controller/stale-down-marks.md)
- [A node without processor time reported broken links](controller/stalled-prober-reported-broken-links.md)
- [A timed-out purge order undid its later cancellation](controller/tickets-of-administrative-changes.md)
- [Two old controller logs elect a leader](controller/two-old-controller-logs.md)
- [A working node stayed marked unreachable](controller/unreachable-mark-after-start.md)
- [Open: a twelfth node makes 12 the minimum](controller/unused-cold-ring.md)
- [A node that ran through a forced restore destroyed a null version](controller/versioning-at-running-nodes.md)
- [A recovered bucket with Object Lock lost its versioning](controller/versioning-of-recovered-lock-buckets.md)
- [A dropped bucket returned without its versioning for a moment](controller/versioning-of-returned-buckets.md)
- [One rack held most witnesses](controller/witnesses-across-racks.md)

## events

- [A full backlog never drained](events/full-backlog-never-drains.md)
- [A rebuild after a restore caused no gap](events/no-gap-after-restored-rebuild-count.md)
- [Events travel in their record, and wait in one queue for each target](events/outbox-and-queues.md)
- [A former tenant was shown a rule that sent nothing](events/rule-of-former-tenant.md)
- [Sequencers decreased in a recreated bucket](events/sequencer-of-recreated-bucket.md)
- [`target set` discarded backlogs without asking, and dropped the CA file](events/target-set-discarded-backlogs.md)
- [Transition events lacked their class](events/transition-without-class.md)

## gateway

- [An abandoned DeleteObjects deleted paged versions](gateway/abandoned-batch-delete.md)
- [Adaptive admission](gateway/adaptive-admission.md)
- [One admission controller](gateway/admission-pools.md)
- [A bandwidth limit failed uploads after their whole body](gateway/bandwidth-limit-failed-uploads.md)
- [A bandwidth limit refused an idle tenant for minutes](gateway/bandwidth-limit-refused-idle-tenant.md)
- [Bulk deletes stopped every tenant](gateway/bulk-deletes-stopped-other-tenants.md)
- [A delayed write looked recent if its gateway's clock sample was old](gateway/clock-sample-of-any-age.md)
- [pyarrow lost a large upload after the loss of a node](gateway/completion-silent-during-repair.md)
- [Concurrent uploads that could not all fit were all admitted](gateway/concurrent-oversized-uploads.md)
- [The copy of a fenced PUT counted as a wait](gateway/copy-of-fenced-put-was-a-wait.md)
- [A copy sent no keep-alive while it waited for memory](gateway/copy-silent-during-memory-wait.md)
- [A deferred write waited in a ballot that had ended](gateway/deferred-write-stayed-in-ended-ballot.md)
- [A delayed write appeared in a later bucket of the same name](gateway/delayed-write-in-recreated-bucket.md)
- [A delay of the gateway could misdate a write](gateway/delays-that-misdated-writes.md)
- [Download windows that follow the client](gateway/download-windows.md)
- [A tenant at its limit of downloads could not list](gateway/downloads-block-listings.md)
- [Pauses that preceded a pipelined write expired it](gateway/earlier-pauses-expired-pipelined-write.md)
- [The DELETEs of ffmpeg had no effect](gateway/ffmpeg-deletes-had-no-effect.md)
- [The HTTP server](gateway/http-server.md)
- [Idle unsigned forms blocked all form uploads](gateway/idle-forms.md)
- [What limits multipart uploads and uncached large GETs](gateway/large-transfer-limits.md)
- [The late writes that no gateway can recognize](gateway/late-writes-that-look-new.md)
- [One tenant's listings reset another tenant's slow uploads](gateway/listings-reset-slow-uploads.md)
- [A backlog of listings starved large transfers](gateway/listings-starved-transfers.md)
- [A DeleteBucket of over 25 s never succeeded](gateway/long-work-counted-as-pause.md)
- [Thousands of headers made one request expensive](gateway/many-headers.md)
- [A missed step of reference time hid a later write](gateway/missed-time-step-hid-later-write.md)
- [nginx repeated a write that a gateway had committed](gateway/nginx-repeated-writes.md)
- [A gateway that had missed PutBucketLogging omitted refused requests](gateway/outdated-gateway-omitted-log-lines.md)
- [An overload by fewer than 512 connections was never refused](gateway/overload-by-few-connections.md)
- [The goodput of an overload, and where a quiet tenant waits](gateway/overload-goodput.md)
- [Overload: the test bed, the pieces, and what remains](gateway/overload-isolation.md)
- [An overload of slow nodes, and the tenant of a small read](gateway/overload-of-slow-nodes.md)
- [Recovery from overload on 1,000 nodes](gateway/overload-recovery.md)
- [An overtaken write became current when the version above it was deleted](gateway/overtaken-version-became-current.md)
- [An overtaken write is applied before the next overwrite of its key](gateway/overtaken-writes-wait.md)
- [One policy or CORS rule starved a node's processors](gateway/pattern-matching-cost.md)
- [A pause directly after a response made a late PUT look new](gateway/pause-after-response-hid-late-write.md)
- [A pause during a body escaped the age limit](gateway/pause-during-body.md)
- [A resumed gateway committed requests that their clients had abandoned](gateway/paused-gateway-committed-abandoned-requests.md)
- [Short pauses of a gateway expired uploads that were still running](gateway/pauses-expired-active-uploads.md)
- [A write expired behind a long download](gateway/pipelined-write-behind-download.md)
- [A presigned URL in place of a key was logged with its signature](gateway/presigned-url-as-key-in-logs.md)
- [Behind nginx, pyarrow could not copy a large object](gateway/proxy-buffered-keep-alive.md)
- [A PUT that waited for admission committed after its client had left](gateway/put-committed-after-client-left.md)
- [Writes under a tenant's quota hung for minutes](gateway/quota-hung-writes.md)
- [Concurrent writes were refused within the quota](gateway/quota-refused-concurrent-writes.md)
- [Request and bandwidth limits for the whole cluster](gateway/rate-limits.md)
- [With an empty log prefix, reads by version ID got no log object](gateway/reads-by-version-waited-in-log.md)
- [An absent key inherits the time of its partition's latest reclaimed tombstone](gateway/reclaimed-tombstone-keeps-arrival.md)
- [A refused empty PUT made the AWS CLI hang](gateway/refused-empty-put-kept-connection.md)
- [A replicated bucket that logged to itself grew forever](gateway/replicated-bucket-logs-to-itself.md)
- [Replicated log buckets grew without clients](gateway/replicated-log-cycles.md)
- [The memory that a request touches](gateway/request-memory.md)
- [A tenant exceeded three quarters of a gateway's memory](gateway/share-exceeded-by-one-reservation.md)
- [No fix: a slow download with a large receive buffer is cut off](gateway/slow-download-in-large-steps.md)
- [Open: one tenant's slow downloads limit another's transfers](gateway/slow-downloads-limit-another-tenant.md)
- [Slow downloads made a gateway refuse another tenant's listings](gateway/slow-downloads-refused-listings.md)
- [An upload above the minimum rate timed out](gateway/slow-upload-timed-out.md)
- [A streamed upload was refused by the usage at its start](gateway/streamed-upload-refused-by-old-usage.md)
- [A gateway committed abandoned writes after a suspension of its host](gateway/suspended-gateway-commits-late.md)
- [A step of reference time made a later write look earlier](gateway/time-step-hid-later-write.md)
- [The timeouts of a write's steps added up](gateway/timeouts-of-steps-added-up.md)
- [Trickling uploads kept their memory while other tenants waited](gateway/trickling-transfers.md)
- [Unread writes outlived a suspension, and short pauses were not summed](gateway/unread-request-outlives-suspension.md)
- [Unread responses exhausted a node's memory](gateway/unread-responses.md)
- [Bytes that were never sent were billed](gateway/unsent-bytes-were-billed.md)
- [One tenant's downloads excluded other tenants' public downloads](gateway/unsigned-minimum-share.md)
- [Public downloads of one tenant excluded those of others](gateway/unsigned-request-accounts.md)
- [Unsigned downloads excluded every signed tenant](gateway/unsigned-requests-sum.md)
- [Uploads held twice their reservation](gateway/uploads-exceeded-their-reservation.md)
- [The work of a large write does not count as a delay](gateway/work-is-no-delay.md)
- [A write is refused if one that arrived 600 ms later has overtaken it](gateway/writes-ordered-by-arrival.md)

## listing

- [Writes failed while an arriving primary coordinated their shard](listing/arriving-coordinator-refused-writes.md)
- [Listings held all decoded pages of a key](listing/decoded-pages-in-listings.md)
- [The listing feed acknowledged a change that it had dropped](listing/dropped-change-acknowledged.md)
- [The eviction of an ended session discarded acknowledged updates](listing/evicted-session-lost-updates.md)
- [Evicting an ended session hid acknowledged keys](listing/eviction-dropped-handover.md)
- [Pages waited 5 s for a process that had exited](listing/exited-primary.md)
- [A failed hint let a much later write skip its listing wait](listing/failed-hint-skipped-listing-wait.md)
- [The first pages after a staggered stop omitted acknowledged writes](listing/first-pages-after-outage.md)
- [A primary flushes its listing sessions before a move removes it](listing/flush-before-shard-move.md)
- [A former primary was forgotten before its listing handover](listing/former-primary-forgotten-before-handover.md)
- [A shard on full disks forgot changes that pages had shown](listing/full-shard-forgot-listed-changes.md)
- [A listing shard on full disks refused deletes](listing/full-shard-refused-deletes.md)
- [Writes that only handoffs held stayed unlisted](listing/handoff-writes-stayed-unlisted.md)
- [A shard dropped a hint that it had not read](listing/hint-dropped-under-overload.md)
- [An idle shard refused writes after space had been freed](listing/idle-shard-stayed-full.md)
- [`rebuild-index` gave up while shards merged](listing/index-rebuild-during-merges.md)
- [An index rebuild never listed revived objects](listing/index-rebuild-omitted-revived-objects.md)
- [Writes failed when a shard answered late and then fell silent](listing/late-reply-before-shard-silence.md)
- [One failed link between two primaries ended listings](listing/link-failure-blocked-listings.md)
- [A large listing backlog converged after more than 60 s](listing/listing-backlog-converges-late.md)
- [A listing shard is a log and sorted blocks](listing/listing-blocks.md)
- [Listings after crashes under a saturating write load](listing/listing-catch-up.md)
- [A listing shard acknowledges from memory](listing/listing-feed.md)
- [A connection reset hid acknowledged keys from listings](listing/listing-handover-after-connection-reset.md)
- [A second ballot after a move skipped the listing handover](listing/listing-handover-after-move.md)
- [A graceful stop could lose uncommitted listing updates](listing/listing-handover-at-graceful-stop.md)
- [Stale listings without a failure](listing/listing-handover.md)
- [A listing whose prefix starts with the byte 0xFF looped for 15 s](listing/listing-prefix-loop.md)
- [Splits copy first and freeze last](listing/listing-splits.md)
- [Listings stayed wrong after a crash during a move](listing/listing-stale-during-move.md)
- [Lost writes were listed after the index had been rebuilt](listing/lost-writes-listed-after-index-rebuild.md)
- [A move off devices without a reserve waited for its listing shard](listing/move-without-reserve.md)
- [An orderly stop omitted acknowledged writes from listings](listing/orderly-stop-omitted-writes.md)
- [An overloaded listing shard counted as failed](listing/overloaded-shard-counted-as-failed.md)
- [A relayed handover was skipped under overload](listing/relayed-handover-skipped.md)
- [A repeated CompleteMultipartUpload succeeded before its key was listed](listing/repeated-complete-before-listing.md)
- [A shard's compaction exhausted the reserve of full disks](listing/shard-compaction-exhausted-the-reserve.md)
- [A shard that deletes had emptied split at an invalid name](listing/split-of-emptied-shard.md)
- [A partition without a quorum blocked the splits of other shards](listing/split-target-without-quorum.md)
- [Listings were wrong with status 200 after a partition rebuild](listing/stale-index-after-partition-rebuild.md)
- [A stopping node acknowledged writes that no shard had](listing/stopping-node-acknowledged-unlisted-writes.md)
- [Uncompacted deletes keep small devices full](listing/uncompacted-deletes-keep-devices-full.md)
- [An undecided key blocked the listing feed of other keys](listing/undecided-key-blocked-listing-feed.md)
- [Undecided keys blocked a merge of many uncertain keys](listing/undecided-keys-blocked-a-merge.md)
- [A failed read of the usage disabled a quota](listing/unknown-usage.md)
- [Usage of noncurrent versions and open uploads](listing/usage-accounting.md)
- [One stopped node stalled every write under a quota](listing/usage-count-waited-for-handover.md)
- [A bucket was counted twice after its root shard moved](listing/usage-counted-twice-after-move.md)
- [A deletion that a version page had shown disappeared from listings](listing/version-page-ahead-of-index.md)
- [Listings wait 5 s for a silent coordinator](listing/wait-for-silent-coordinator.md)

## measurements

- [240 full nodes](measurements/240-full-nodes.md)
- [240 machines, and the last runs on smaller clusters](measurements/240-machines.md)
- [48 nodes under load, of which three are slow](measurements/48-nodes-with-slow-ones.md)
- [Batching of uncached reads on 14 separate hosts](measurements/batching-and-budget-on-14-hosts.md)
- [Cluster version 4 with encryption costs about 6% at the archive's rate](measurements/cost-of-cluster-version-4.md)
- [The fixes of cluster version 5 cost about a tenth at saturation, within a wide spread](measurements/cost-of-cluster-version-5.md)
- [`dense-rate` against the fifth release](measurements/dense-rate-against-the-fifth-release.md)
- [Safety results of earlier commits](measurements/earlier-safety-results.md)
- [Storage figures of earlier commits](measurements/earlier-storage-figures.md)
- [Measuring faults, overload and repair](measurements/final-fault-measurements.md)
- [The final measurements](measurements/final-measurements.md)
- [The first end-to-end commit](measurements/first-end-to-end.md)
- [Figures of the first release](measurements/first-release-figures.md)
- [Scaling figures of the first release](measurements/first-release-scaling.md)
- [Against the third release: 0.87x the CPU time at the archive's rate, and no gain per core during a repair](measurements/fourth-release-figures.md)
- [Rehearsal with full nodes on separate machines](measurements/full-nodes-rehearsal.md)
- [The main job at full size: `b96b50ed`](measurements/main-job-at-full-size.md)
- [Latency, repair and slow disks on separate machines](measurements/measurements-on-machines.md)
- [Seeding 1.2 billion objects offline](measurements/offline-seeding.md)
- [Both CPU targets are missed: 0.88x at the archive's rate, and 0.90x the operations per core with a node dead](measurements/request-cost-against-the-third-release.md)
- [Bottlenecks on 30 to 1,000 nodes](measurements/scale-bottlenecks.md)
- [Figures of the second and third releases, against the first](measurements/second-and-third-release-figures.md)
- [Measuring the second release](measurements/second-release-measurements.md)
- [Review of the second speed pass](measurements/second-speed-review.md)
- [Review of the speed changes](measurements/speed-review.md)
- [Sustained small-object load](measurements/sustained-load.md)
- [Measuring sustained rates](measurements/sustained-measurements.md)
- [Health, power loss and the upgrade on separate machines](measurements/upgrade-and-health-on-machines.md)
- [Version tables, load signals and the budget at full size](measurements/version-tables-at-full-size.md)
- [Where the time goes: 240 nodes on one host](measurements/where-the-time-goes.md)

## objects

- [An undone failover revived a version whose expiry was deferred](objects/acknowledged-write-had-no-effect.md)
- [An undelete at the old site shortened a noncurrent age](objects/adopted-undelete-kept-noncurrent-date.md)
- [A failback served a deleted version that a lock kept](objects/adoption-exposed-locked-deleted-version.md)
- [A failback reverted a tag edit that only the former primary had made](objects/adoption-of-tags.md)
- [A source's late clock shortened lifecycle ages](objects/age-under-late-source-clock.md)
- [A backfill exposed a locked version that the primary has expired](objects/backfill-exposes-locked-version.md)
- [A failback made the new primary's expiries unrestorable](objects/backfill-overtook-queued-expiries.md)
- [A backfill released the holds that the primary had lost](objects/backfill-released-lost-holds.md)
- [A small cold PUT became visible without all data fragments](objects/cold-put-visible-without-data-fragment.md)
- [A replica that had lost the bytes of versions passed a comparison](objects/compare-ignored-lost-bytes.md)
- [COMPLETED ignored later tags and locks](objects/completed-ignored-locks.md)
- [A client that completed an import's upload got the source's ETag](objects/completed-import-upload-etag.md)
- [An import revived a version after a conditional DELETE](objects/conditional-delete-before-import.md)
- [An import took a proxy's Date for the clock of its source](objects/date-of-proxy.md)
- [A deferred expiry confirmed the tag edit before it](objects/deferred-expiry-confirmed-its-tags.md)
- [A failback revived deleted keys whose expiries had been deferred](objects/deferred-expiry-of-a-deleted-key.md)
- [A failback revived a deleted object whose marker a client had removed](objects/delete-relied-on-an-expiry.md)
- [A denied delete or edit delayed the new versions of its key](objects/denied-marker-delayed-versions.md)
- [A failback revived an expired version of a divided history](objects/divided-history-undid-an-expiry.md)
- [A version that the fourth release had stored twice survived its DELETE](objects/doubled-versions.md)
- [Deletes never reached the replica, and a switch revived them](objects/dropped-mirrored-deletes.md)
- [Tagging old versions wrote a quadratic amount of data](objects/edited-page-growth.md)
- [Tag edits took the space of a version that had failed](objects/edits-took-the-space-of-a-failed-version.md)
- [An encrypted blob has blocks that are 16 bytes longer](objects/encrypted-blocks.md)
- [A failback took the fourth release's expiries for deletes](objects/expiries-of-the-fourth-release.md)
- [A failback trashed a version that the former primary had retagged to keep it](objects/expiry-by-outdated-tags.md)
- [A failback revived a version that the new primary had tagged for expiry](objects/expiry-by-tags-that-left-the-trash.md)
- [A mirrored expiry made an overwritten version current](objects/expiry-exposed-locked-version.md)
- [A failback advised an impossible restore](objects/failback-advised-impossible-restore.md)
- [A failback mishandled an overwrite that had expired before it arrived](objects/failback-after-expired-overwrite.md)
- [A dry run canceled a failback in progress](objects/failback-dry-run.md)
- [A failback hid a newer version below an expiry's marker](objects/failback-expiry-marker.md)
- [A failback trashed the current version](objects/failback-expiry-of-current-version.md)
- [A failback ignored the lock of an expired version](objects/failback-ignored-lock-of-expired-version.md)
- [A failback kept the delete marker of an expiry by outdated tags](objects/failback-keeps-marker-of-outdated-tags.md)
- [A failback never ended for a large version below newer ones](objects/failback-large-version.md)
- [A failback released the hold of the old primary](objects/failback-released-hold.md)
- [An interrupted failback could not be repeated](objects/failback-repetition.md)
- [A failback returned a version that was current at neither site](objects/failback-returned-hidden-version.md)
- [A failback revived a deleted null version](objects/failback-revived-deleted-null-version.md)
- [A failback could leave both sites read-only without end](objects/failback-unbounded-wait.md)
- [A restore left a null version that a failback had fetched again](objects/fetched-null-version-stayed-in-trash.md)
- [An import succeeded while it kept objects that the source had deleted](objects/import-exit-status.md)
- [An import skipped keys after a marker that was not encoded](objects/import-key-marker-encoding.md)
- [An import took a maintenance page for the end of the bucket](objects/import-needs-the-requested-document.md)
- [An import destroyed an object for the source's null delete marker](objects/import-null-delete-marker.md)
- [The dates of two clocks decided whether a deleted null version returned](objects/import-null-version-clocks.md)
- [Locks and tags that a policy hid were dropped](objects/import-of-hidden-locks.md)
- [An import hung after a short pause](objects/import-short-pause.md)
- [An import never ended under the source's rate limit](objects/import-under-a-rate-limit.md)
- [An import remembers deletions, not a position](objects/import-with-history.md)
- [`imports finish` ended a link](objects/imports-finish-ended-link.md)
- [A rule that keeps a number of versions never expired one that had arrived late](objects/inserted-version-never-expired.md)
- [A late version had no position below many newer ones](objects/insertion-below-pages.md)
- [The last step of a failback could skip the adoption](objects/last-step-skipped-the-adoption.md)
- [A failed PUT was completed after its fragments were gone](objects/late-put-without-blob.md)
- [`link` and `failback` refused each other](objects/link-and-failback-refused-each-other.md)
- [A repeated `link` skipped the adoption of deletes](objects/link-skipped-adoption-of-deletes.md)
- [A failback reverted the only tag edit after a lock edit at the new primary](objects/lock-edit-is-no-tag-edit.md)
- [One site's wrong clock ended a retention early at the other](objects/lock-under-foreign-clock.md)
- [After a restore, records contradicted their bucket's configuration](objects/lost-bucket-configuration.md)
- [A replica kept a version whose expiry a gap had discarded](objects/lost-expiry-at-the-replica.md)
- [A lost page of versions could never be removed](objects/lost-pages.md)
- [The marks of an earlier link kept a new replica empty](objects/marks-of-earlier-link.md)
- [A lost page blocked the writes to a key with many pages](objects/merge-of-lost-page.md)
- [A paused node applied mirrored deletes after its permit](objects/mirrored-delete-permit.md)
- [A failback trashed a version that only the former primary had restored](objects/mirrored-expiry-is-no-delete.md)
- [A restore could not tell a missed write from a missed marker of an expiry](objects/missed-marker-counted-as-write.md)
- [A later null version of the source was skipped without a finding](objects/null-version-after-delete.md)
- [Hashing and caching at the gateway](objects/object-data-path.md)
- [Deleting a paged version sets a bit](objects/object-page-bitmap.md)
- [Old versions live in immutable pages](objects/object-version-pages.md)
- [A half upgraded replica discarded the changes that had failed once](objects/old-gateway-discarded-failed-changes.md)
- [A primary of the fourth release stalled at an upgraded replica](objects/old-sender-stalled-at-a-marker.md)
- [One version stopped the replication of its bucket](objects/one-version-stopped-replication.md)
- [Open: one slow transfer delays all changes of a link](objects/open-slow-transfer-delays-the-link.md)
- [A restore returned a version below an older one](objects/order-of-restored-versions.md)
- [Another cluster's clock decided the order of versions](objects/order-without-foreign-clock.md)
- [Another bucket's events failed a failback](objects/other-bucket-failed-a-failback.md)
- [Newer versions overtook a failed one for good](objects/overtaken-version-of-a-link.md)
- [The second message of a long history overtook 2,048 waiting versions](objects/overtaking-across-messages.md)
- [A pause of removals made a restore revive mirrored deletes](objects/paused-removals-revived-mirrored-deletes.md)
- [A PUT counted copies on nodes that had died during its upload](objects/put-counted-lost-copies.md)
- [Losers of racing conditional writes got 503 instead of 412](objects/racing-conditional-writes.md)
- [A rebuild at a replica started no backfill](objects/rebuild-at-replica-started-no-backfill.md)
- [Close the open losses by refusals](objects/refusals-for-open-losses.md)
- [A refused link left the other bucket read-only](objects/refused-link-fenced-the-replica.md)
- [A refused retention dropped a legal hold at both sites](objects/refused-retention-dropped-hold.md)
- [A backfill made a replica serve an overwritten version](objects/removed-marker-exposed-overwritten-version.md)
- [A repeated failback reverted the tags of a version that had returned](objects/repeated-failback-reverts-returned-tags.md)
- [A large version was downloaded again every 20 s](objects/repeated-large-transfer.md)
- [A replica replaced the part checksums of an upload without an algorithm](objects/replica-changed-part-checksums.md)
- [A replica served a deleted object once its marker had expired](objects/replica-exposed-locked-version.md)
- [A replica restored what its primary kept expired](objects/replica-restored-due-versions.md)
- [One restart failed a large PUT after its whole body](objects/restart-failed-large-put.md)
- [A restore at the replica revived an overwritten version](objects/restore-at-replica-revived-overwritten-version.md)
- [A restore at the replica skipped the expiries of an outage](objects/restore-at-replica-skipped-expiries.md)
- [A restore guessed whether mirrored deletes had been intended](objects/restore-guessed-intent-of-deletes.md)
- [A restore removed an expiry's marker only at the replica](objects/restore-removed-marker-only-at-replica.md)
- [A restore of the trash revived a deleted object at the replica](objects/restore-revived-delete-at-replica.md)
- [A restored null version never arrived](objects/restored-null-version-never-arrived.md)
- [A restored suspension of versioning destroyed null versions](objects/restored-suspension-of-versioning.md)
- [A version that had expired before its arrival never replicated after a restore](objects/restored-version-never-replicated.md)
- [A failback revived a version that the old site had retagged and expired](objects/retagged-expiry-of-the-old-site.md)
- [A time step voided the retention of an open upload, and two restores any retention](objects/retention-across-time-steps.md)
- [A time step ended the retention of a paged version from the future](objects/retention-of-paged-version.md)
- [A run with a lower revision never ended](objects/run-below-stored-progress.md)
- [A version that both sites had expired counted as deleted](objects/second-expiry-counted-as-delete.md)
- [A second site is two imports that never end](objects/second-site.md)
- [Deletes that arrived one by one made a failed version a conflict](objects/single-deletes-overtake-failed-version.md)
- [A slow PUT got 503 on a busy key](objects/slow-put-below-fence.md)
- [A small hot PUT counted a replica on a dead node](objects/slow-round-counted-dead-replica.md)
- [A slow small PUT and a repeated Complete counted lost copies](objects/small-put-counted-lost-replicas.md)
- [Sparse pages made a key refuse writes](objects/sparse-pages-filled-key.md)
- [Cold versions in a hot bucket](objects/storage-classes.md)
- [A failback chose between two sites' tags without a finding](objects/tag-conflicts-in-a-failback.md)
- [A restore of the trash did not fit replication](objects/trash-restore-at-two-sites.md)
- [A gateway's crash left a part uncounted](objects/uncounted-part-after-gateway-crash.md)
- [An undelete that arrived with an overwrite shortened an age](objects/undelete-that-arrived-with-overwrite.md)
- [A failback revived a version that a rule with a tag filter had expired](objects/undone-expiry-needs-the-tags.md)
- [A restore left an old primary's expiry marker at the replica](objects/undone-marker-of-an-old-primary.md)
- [A failback guessed whether a client had undeleted a version](objects/unproven-expiry-after-missed-write.md)
- [A version below the mark's limit counted as deleted](objects/versions-below-mark-limit.md)
- [A version that failed held back the legal holds of newer ones](objects/waiting-key-skips-holds.md)

## operations

- [The audit follows a period, disk by disk](operations/audit-period.md)
- [`can-stop` counted a full device as writable](operations/can-stop-full-device.md)
- [`can-stop` ignored recent cold writes](operations/can-stop-ignored-recent-cold-writes.md)
- [`node can-stop` omitted that conditional writes would fail](operations/can-stop-ignored-second-primary.md)
- [`can-stop` approved a partly drained device](operations/can-stop-partly-drained-device.md)
- [`can-stop` approved a device that was still draining](operations/can-stop-undrained-device.md)
- [`ring set-class` overfilled a class](operations/class-change-overfills-devices.md)
- [Concurrent `device stop` commands all passed their check](operations/concurrent-device-stops.md)
- [Concurrent changes of a quota or target undid each other](operations/conditional-changes.md)
- [The console's data and sessions](operations/console-and-monitoring.md)
- [The console showed more than its evidence](operations/console-overstated-health.md)
- [The console showed an old pause state and dropped login links](operations/console-pause-and-login.md)
- [A readable object counted as lost, and was never repaired](operations/corrupt-copies-counted-as-lost.md)
- [A declared loss is a start on an empty disk that no process receives](operations/declared-loss.md)
- [Replacing a disk without restarting its node](operations/disk-replacement.md)
- [A drain counted copies on a node that had died since](operations/drain-counts-failed-holder.md)
- [A drain counted handoff copies that had been removed since](operations/drain-counts-removed-handoff-copies.md)
- [A drain was called safe while another node refilled an empty disk](operations/drain-verdict-after-disk-replacement.md)
- ["Safe to switch off" ignored the outage of another node](operations/drain-verdict-during-another-outage.md)
- [The dry run of `controller remove` removed the controller](operations/dry-run-of-controller-removal.md)
- [Empty controllers were not critical](operations/empty-controllers-not-critical.md)
- [The estimate of degraded objects counted cold-class objects as replicated](operations/estimate-of-cold-class-objects.md)
- [`status` reported a lost quorum for a key that a voter held](operations/false-lost-quorum-after-skipped-key.md)
- [Paced, resumable verification with a fixity report](operations/fixity-reports.md)
- [Health as positive evidence](operations/health-evidence.md)
- [The metric of hedged requests was absent until the first hedge](operations/hedge-metric-absent.md)
- [`locate` said that a GET answers 503 while that GET succeeded](operations/locate-gave-up-on-slow-nodes.md)
- [Processes serve only from cluster version 3](operations/minimum-cluster-version.md)
- [The quorum alert was silent while the voters ran with empty disks](operations/quorum-metric-empty-disks.md)
- [A reload directly after `device add` failed](operations/reload-with-cached-catalog.md)
- [Request traces](operations/request-traces.md)
- [A device whose name was reused could not be opened again](operations/reused-device-name.md)
- [`can-stop` and `node revoke` overlooked a node whose name was reused](operations/reused-node-name.md)
- [`node reweight` reported success and left the node removed](operations/reweight-without-effect.md)
- [The runbook tests overlooked a gateway that stalled for under 30 s](operations/runbook-gateway-stalls.md)
- [Status claimed a site that recent cold objects needed](operations/site-verdict-of-recent-objects.md)
- [`status` advised a rebuild because of a slow voter](operations/slow-voter-reported-lost.md)
- [`status` advised deleting lost versions of a replicated bucket](operations/status-advised-deleting-replicated-versions.md)
- [A byte order mark became part of a secret key](operations/text-files-of-operators.md)
- [The certificate alert was silent while the renewed file could not be saved](operations/unsaved-renewal-alert.md)
- [The memory settings of a gateway were not validated](operations/unvalidated-memory-settings.md)
- [Leads on quorum verdicts and node starts](operations/verdict-leads.md)
- [Verification trusted cached bytes](operations/verification-reads-the-disk.md)
- [`verify` told an observer that every partition was unreadable](operations/verify-of-an-observer.md)
- [`verify` reported overwritten multipart objects as unavailable](operations/verify-of-replaced-manifests.md)
- [Verification stalled on a full filesystem](operations/verify-on-full-filesystem.md)
- [`verify` overwrote a report that appeared while it ran](operations/verify-overwrote-late-report.md)
- [Status derives what a layout survives from its device lists](operations/zone-verdict.md)

## performance

- [Background work waits until it can share its calls](performance/background-calls.md)
- [The backlog of a slow node](performance/backlog-of-a-slow-node.md)
- [A repair stops the batching only in an open loop](performance/batching-during-repair.md)
- [A node with uncached keys does not batch](performance/batching-of-uncached-reads.md)
- [The cost of a catch-up](performance/catch-up-cost.md)
- [The Accept confirms a write](performance/confirmation-in-the-accept.md)
- [Latency with one faulty node](performance/faulty-node-latency.md)
- [The fixed cost is that of starting on cold caches](performance/fixed-cost.md)
- [A budget for hedges](performance/hedge-budget.md)
- [One hedging engine](performance/hedging-engine.md)
- [The index reads of collection](performance/index-reads-of-collection.md)
- [Index reads are polled](performance/index-reads-without-a-thread.md)
- [Large objects](performance/large-object-transfers.md)
- [No setting halves the cost of a small request](performance/limits-of-the-request-cost.md)
- [Load signals](performance/load-signals.md)
- [24 devices on each node](performance/many-devices.md)
- [The cost of the moves off a dead node](performance/move-cost.md)
- [Partly open: slow answers in an overload, and refusals below the peak](performance/overload-latency-and-early-refusals.md)
- [Few processors, and batching at the receiver](performance/processor-governor.md)
- [The register's share of a small request](performance/register-request-path.md)
- [The cost of a repaired copy](performance/repair-cost.md)
- [A node that stalled repeatedly was no longer suspected](performance/repeated-stalls.md)
- [A second response of a handler could answer another request](performance/second-rpc-response.md)
- [One poller, also at saturation](performance/single-poller.md)
- [Small cold objects](performance/small-cold-objects.md)
- [The small-object request path](performance/small-object-path.md)
- [Tail latency during faults](performance/tail-latency.md)
- [The disk cost of transitions](performance/transition-cost.md)
- [System calls and wake-ups in the transport](performance/transport-system-calls.md)
- [Disk reads of full nodes](performance/uncached-cold-reads.md)
- [Uncached reads: one replica reads the record](performance/uncached-reads.md)
- [Version tables: one voter reads](performance/version-tables.md)
- [The sequential waits of a write](performance/write-latency.md)

## protocol

- [An acknowledged write was declared obsolete](protocol/acknowledged-write-declared-obsolete.md)
- [A barrier replaces a coordinator that cannot persist the catalog](protocol/barrier-and-stale-coordinator.md)
- [A barrier never passed, because its coordinator joined the wrong ranges](protocol/barrier-joined-stored-ranges.md)
- [A burst left a slow node up to 1,024 abandoned handlers for each method](protocol/burst-of-abandoned-handlers.md)
- [A checkpoint covered a busy key that repair had not seen](protocol/busy-keys-in-checkpoints.md)
- [A checkpoint voided a write that only the handoffs held](protocol/checkpoint-voided-write-on-handoffs.md)
- [A repeated completion of a cold-class upload never ended](protocol/confirmation-in-both-rings.md)
- [Contending primaries never skipped a dead third one](protocol/contention-with-silent-primary.md)
- [Changing the controllers online](protocol/controller-membership.md)
- [A failed write replaced the last copy of the record before it](protocol/crashed-write-lost-its-predecessor.md)
- [A coordinator without controllers stamped versions early](protocol/cut-off-coordinator-stamps.md)
- [A disk image voted to drop a proposal](protocol/disk-image-voted-to-drop-a-proposal.md)
- [Two primaries without a link deposed each other](protocol/election-contention-without-third-primary.md)
- [Retried writes kept the only rebuilt primary from recovering](protocol/elections-preempted-recovery-after-rebuild.md)
- [An emptied handoff ends the wait of a checkpoint (open)](protocol/emptied-handoff-ends-checkpoint-wait.md)
- [A device that failed to load ended its node](protocol/failed-load-ended-node.md)
- [Freeing the blob of a failed write](protocol/failed-writes.md)
- [A forgotten write was dropped while its only intact copy was on a device that was down](protocol/forgotten-write-down-holder.md)
- [With two nodes down, bucket logs stalled and lost lines](protocol/internal-conditions-needed-second-primary.md)
- [A revoked key's PUT replaced a version after the revocation](protocol/late-write-after-revocation.md)
- [A saved object answered 503 permanently after the loss of two nodes](protocol/lineage-of-a-reproposal.md)
- [Replicas store what is chosen, fed and accepted, so that work after an outage omits it](protocol/long-outages.md)
- [One lost blob voided all votes of its device](protocol/lost-blobs-keep-votes.md)
- [One lost small object made its partition unavailable](protocol/lost-inline-blob.md)
- [An obsolete write was completed while its predecessor was on a stopped node](protocol/obsolete-write-completed-too-early.md)
- [Recognizing old disks and superseded processes](protocol/old-disk-detection.md)
- [One failed PUT made its whole partition unreadable](protocol/one-key-blocked-its-partition.md)
- [One undecided key kept restarted voters from recovering](protocol/one-key-blocked-recoveries.md)
- [Rebuilding a partition so that returning voters change nothing](protocol/partition-rebuild.md)
- [A proposal that no primary had synced took effect late](protocol/proposal-that-no-primary-had-synced.md)
- [A rebuild revived a deleted key that recoveries had skipped](protocol/rebuild-revived-a-skipped-key.md)
- [A recent disk image voided the writes of two intact replicas](protocol/recent-disk-image.md)
- [A proposal on an outdated record was completed](protocol/refutation-from-stored-records.md)
- [Changes to the register protocol as first designed](protocol/register-protocol.md)
- [A reinstated write replaced a redundant object with a single copy](protocol/reinstated-blob-without-redundancy.md)
- [Reinstatement gave wrong answers after crashes alone](protocol/reinstatement-after-crashes.md)
- [A replaced coordinator reported its partition as settled](protocol/replaced-coordinator-reported-settlement.md)
- [A request panicked if a restore dropped its bucket](protocol/request-to-dropped-bucket.md)
- [Retried writes kept a returned disk from recovering](protocol/retried-writes-starved-recovery.md)
- [Original disks that returned after a start on empty ones restored no quorum](protocol/returned-original-disks.md)
- [A restricting change settles all earlier proposals before it returns](protocol/settlement-barrier.md)
- [A silently lost record was replaced while the other primaries were absent](protocol/silent-record-loss-without-other-primaries.md)
- [A replica with a silently older record was not outvoted](protocol/silently-older-records.md)
- [Skipped keys could exceed the size of a reply](protocol/skipped-keys-exceeded-a-reply.md)
- [A slow device kept coordinating](protocol/slow-device-kept-coordinating.md)
- [A slow process is not a failed one](protocol/slow-is-not-failed.md)
- [A slow node collected requests whose callers had timed out](protocol/slow-node-collected-expired-requests.md)
- [Three states that waited for an operator](protocol/stuck-control-plane.md)
- [A disk that may be an image waits for absent voters, unless the host's memory shows it current](protocol/trusted-quorum.md)
- [A node reads its uncertain tombstones before it rules out a bucket](protocol/unchosen-tombstone-emptied-bucket.md)
- [A PUT got 503 just after two paused nodes resumed](protocol/unknown-outcome-after-resume.md)
- [One skipped key let the failed write of another take effect](protocol/unproven-range-completed-a-failed-write.md)
- [An emptied disk whose partitions left before it recovered voted as intact after a restore](protocol/unrecovered-disk-losses.md)
- [Open: the losses below cluster version 4](protocol/version-3-losses-have-no-fix.md)
- [Controllers that listened on all interfaces were one candidate](protocol/votes-by-controller-id.md)
- [Work that can wait between its check and its effect](protocol/work-that-waits.md)
- [A write in progress could take effect after a revocation](protocol/write-in-progress-outlives-revocation.md)
- [A write built on the coordinator's silently older record](protocol/write-on-older-record.md)
- [A write started after its deadline](protocol/write-started-after-its-deadline.md)

## removals

- [Removals share their rounds](removals/batched-updates.md)
- [The hourly and the daily limit added up](removals/breaker-limits-added-up.md)
- [A tripped breaker stopped transitions](removals/breaker-stops-transitions.md)
- [An hour's removals exceeded the breaker's limit](removals/breaker-window-exceeded.md)
- [Breakers that pass ordinary work, and time that cannot be skipped](removals/breakers-and-time-gaps.md)
- [A bucket counted twice towards the breakers' limits](removals/bucket-counted-twice-in-breaker-limit.md)
- [A canceled removal hid the last copies of objects](removals/canceled-removal-hides-copies.md)
- [One removal tripped a breaker after an ordinary expiry](removals/combined-limit-shrank-after-expiry.md)
- [Leads on drains, purges and restarts](removals/daemon-leads.md)
- [Midnight opens a new daily limit, and a lifted hold is a backlog](removals/daily-limit-at-midnight.md)
- [Removals before a deferral counted for two windows](removals/deferred-removals-stay-in-window.md)
- [A bucket that a restore had dropped stopped the reclamation of all tombstones](removals/dropped-bucket-stopped-reclamation.md)
- [A due current version kept all older versions in the trash](removals/due-current-version-blocked-restore.md)
- [After a time step, a rule with a future date expired new objects](removals/expiration-date-after-time-step.md)
- [A time step still advanced the date of a rule from an earlier release](removals/expiration-date-of-older-rule.md)
- [An expiry removed a null version that no rule matched](removals/expiry-replaced-null-version.md)
- [The fragments of a refused cold-class PUT stayed for 3 days](removals/failed-cold-class-write.md)
- [A removal took effect after its purge was cancelled](removals/late-removal-after-cancel.md)
- [A paused node's restore revived keys that clients deleted later](removals/late-restore.md)
- [Removals lost their lease while they waited for slow devices](removals/lease-expired-during-slow-evidence.md)
- [A lifecycle scan follows its rules, and spreads a day's expiry](removals/lifecycle-scan.md)
- [A removed device moves its log to other devices](removals/log-of-a-retired-node.md)
- [`removals log --key` omitted cold-class entries](removals/log-omits-anchors.md)
- [A gateway that missed purge cancel answered NoSuchBucket](removals/missed-purge-cancel.md)
- [Locks and ages do not count skipped time](removals/object-ages.md)
- [The trash of a key is part of its record](removals/object-trash.md)
- [A restore blamed clients for the lag of cluster time](removals/old-trash-blamed-clients.md)
- [Restoring the trash of 20e8039 revived a deleted key](removals/old-trash-revived-delete.md)
- [A rebuild order that b0d198e had restored outlasted the upgrade](removals/order-restored-by-earlier-release.md)
- [Parts were collected at once after a rebuild had lost their record](removals/parts-collected-after-rebuild.md)
- [A pass removed at most 1,024 versions of a key](removals/pass-stops-after-1024-versions.md)
- [`purge cancel --tenant` left the orders of single buckets running](removals/purge-cancellation-for-a-tenant.md)
- [A raised fence kept the time of an old tombstone](removals/raised-fence-kept-old-time.md)
- [A reclaimed tombstone shortened `orphan-age` after a rebuild](removals/reclaimed-tombstone-after-rebuild.md)
- [Records of a bucket that a restore had dropped crashed nodes and blocked repair](removals/records-of-dropped-buckets.md)
- [With two nodes down, refused writes became orphans and tripped the breaker](removals/refused-conditional-writes-became-orphans.md)
- [Refused uploads were not freed after the bound on abandonments](removals/refused-uploads-were-not-freed.md)
- [A steady rule's delete markers counted as a backlog](removals/removable-versions-counted-as-backlog.md)
- [Finding garbage](removals/removal-candidates.md)
- [Fencing the daemons](removals/removal-fencing.md)
- [`removals log` omitted a drained node](removals/removal-log-of-drained-node.md)
- [`removals log` was "complete" after a disk replacement](removals/removal-log-of-replaced-disk.md)
- [The removals log by time and size](removals/removal-log.md)
- [Only evidence, permit and commit stay in package removal](removals/removal-packages.md)
- [A repeated purge order stated a grace period and breakers that did not apply](removals/repeated-purge-order-stated-false-terms.md)
- [Certificates expired during stage 1 of an authority replacement](removals/replacement-stage-expiry.md)
- [A restore from the trash failed in a cluster of two releases](removals/restore-digest-across-releases.md)
- [A restore returned the delete marker of the expiry](removals/restore-returned-expiry-marker.md)
- [A restore revived a null version that was deleted by its internal ID](removals/restore-revived-null-version.md)
- [`trash restore` undid a conditional DELETE](removals/restore-undid-conditional-delete.md)
- [A returning node tripped the breaker](removals/returning-node-tripped-breaker.md)
- [A rollback renewed a spent allowance](removals/rollback-renewed-allowance.md)
- [A second restore made an overwritten version current](removals/second-restore-exposed-old-version.md)
- [A purge behind a slow link can take over 180 s](removals/slow-purge-behind-slow-link.md)
- [Stopped clocks prolonged the catalog lease](removals/stopped-clock-prolongs-lease.md)
- [Garbage is freed with the evidence that trashed it](removals/stored-evidence.md)
- [A suspension prolonged leases and permits](removals/suspended-host-lease.md)
- [A time step emptied the breakers' window](removals/time-step-emptied-breaker-window.md)
- [A repeated failed PUT left a tombstone from 1970](removals/tombstone-without-time.md)
- [Transitions filled all disks if one was full](removals/transitions-fill-disks.md)
- [A restore moves descriptors back in one update](removals/trash-restore.md)
- [A delete that `--undelete` had undone blocked a later restore](removals/undone-delete-blocked-restore.md)
- [Breakers counted attempts](removals/unused-permits-tripped-breakers.md)
- [The breakers ignored the bytes of uploads](removals/upload-bytes-in-breakers.md)
- [A steady rule in a versioned bucket tripped the breaker](removals/versioned-rule-tripped-breaker.md)

## repair

- [After a rebuild, `status` counted lost objects that did not exist](repair/anchor-without-object-counted-as-lost.md)
- [One budget for all background work](repair/background-budget.md)
- [A cold blob without its anchor and fragments was not counted as lost](repair/blob-without-anchor-was-not-counted.md)
- [`can-stop` permitted stopping the only holders of objects after `ring abort`](repair/can-stop-after-aborted-move.md)
- [What a repair costs the clients](repair/client-latency.md)
- [A restore postponed a comparison that was due](repair/comparison-lost-in-restore.md)
- [An overdue comparison was lost with its node](repair/comparison-lost-with-node.md)
- [A weekly comparison was skipped if no daemon ran in its slot](repair/comparison-slot-without-daemon.md)
- [Confirmed receipts aged during the wait for a silent holder](repair/confirmations-aged-behind-silent-holder.md)
- [The copies of a dropped bucket were neither repaired nor moved](repair/copies-of-dropped-bucket.md)
- [A corrupt copy of a dropped bucket kept the health degraded](repair/corrupt-copy-of-dropped-bucket.md)
- [A corrupt copy waited for the retry delay of an outage](repair/corrupt-copy-waited-for-retry-delay.md)
- [Taking over from a silent daemon](repair/daemon-takeover.md)
- [Status understated the degraded objects](repair/degraded-estimate.md)
- [A deleted bucket counted as lost after a restore](repair/deleted-bucket-counts-as-lost.md)
- [Corrupt copies were found and then forgotten](repair/durable-quarantine.md)
- [Repair wrote more copies than were lost](repair/each-lost-copy-once.md)
- [The wait for silent handoffs stopped the repair of records](repair/handoff-wait-stopped-record-repair.md)
- [Rebuilds on hard disks](repair/hard-disk-rebuilds.md)
- [Daemons logged `invalid progress` at the first start](repair/invalid-progress.md)
- [`locate` reported 503 during a move of the cold partition](repair/locate-during-cold-move.md)
- [Repair waited for minutes after a slow node had recovered](repair/long-retry-delay-after-slow-holder.md)
- [Repair retried every lost object every 32 s](repair/lost-objects-retried-every-32-s.md)
- [One key with many versions exceeded a daemon's memory](repair/many-versions-exceeded-daemon-memory.md)
- [A move skipped blobs whose removed holders were restarting](repair/move-skipped-restarting-holders.md)
- [A move to three emptied disks stayed unavailable](repair/move-to-emptied-disks.md)
- [`status` had no finding for an omitted recovery key](repair/omitted-recovery-key-was-not-reported.md)
- [A restarted daemon forgot its overdue comparisons](repair/overdue-comparisons.md)
- [The return of a rack](repair/rack-outage.md)
- [A stalled move suspended the repair of its partition](repair/repair-during-moves.md)
- [Repair behind clients, and slow devices](repair/repair-pacing.md)
- [What remembers that an object needs repair](repair/repair-progress.md)
- [A copy that was corrupted again waited for the retry delay of an outage](repair/repeated-corruption-waited.md)
- [Retries took all the time of slow nodes, and their moves stopped](repair/retries-starved-slow-nodes.md)
- [`status` counted the objects of a slow holder as degraded](repair/slow-holder-counted-as-missing-copy.md)
- [After the upgrade, status was ok although a dropped bucket lacked copies](repair/surveys-omit-dropped-bucket.md)
- [`uninspected_writes` lasted for minutes beside a full device](repair/uninspected-writes-beside-a-full-device.md)
- [`verify` called a transitioned version deleted](repair/verify-during-transition.md)

## s3

- [A backlog of small uploads outlasted the 10 minutes of a stop](s3/backlog-outlasted-the-stop.md)
- [Bucket logs are batched in the gateway's memory](s3/bucket-logging.md)
- [An upload listing restarted a key after a closed upload](s3/closed-upload-marker.md)
- [A closed receive window made Linux discard ffmpeg's manifests](s3/closed-window-discarded-dash-manifests.md)
- [The retry of an interrupted DeleteBucket failed for 2 minutes](s3/delete-bucket-retry.md)
- [A version listing restarted a key after a deleted null version](s3/deleted-null-marker.md)
- [Four wrong details of multipart uploads](s3/details-of-multipart-uploads.md)
- [`mc cp --enc-s3` failed for multipart objects](s3/encryption-headers-of-a-completion.md)
- [A stopping gateway cost ffmpeg a segment, and then the stream](s3/ffmpeg-at-a-stopping-gateway.md)
- [The backlog of an ffmpeg that has exited undoes later writes](s3/ffmpeg-backlog-undoes-later-writes.md)
- [Behind HAProxy, ffmpeg's exit discards its last segments](s3/ffmpeg-behind-http-proxy.md)
- [ffmpeg's exit discarded its last segments](s3/ffmpeg-exit-discarded-segments.md)
- [An upload from ffmpeg's send buffer overtakes its own DELETE](s3/ffmpeg-lagging-delete-is-refused.md)
- [Behind the example HAProxy, a rolling restart aborted a live stream](s3/ffmpeg-live-stream-aborted-by-restart.md)
- [A long earlier playlist replaced the final one at one gateway](s3/ffmpeg-long-playlist-order.md)
- [ffmpeg's pipelined uploads undid its DELETEs](s3/ffmpeg-pipelined-upload-undid-delete.md)
- [The last uploads of ffmpeg's persistent connection were dropped](s3/ffmpeg-pipelined-uploads-dropped.md)
- [An earlier playlist replaced the final one, and an upload undid a DELETE](s3/ffmpeg-playlist-order.md)
- [An earlier playlist replaced the final one through another gateway](s3/ffmpeg-playlists-at-different-gateways.md)
- [An upload by ffmpeg was discarded directly after another client's write](s3/ffmpeg-upload-after-another-write.md)
- [ffmpeg's uploads could take effect out of order](s3/ffmpeg-uploads-out-of-order.md)
- [The first keep-alive of a copy waited for a quorum](s3/first-keep-alive-waited-for-quorum.md)
- [The filename variable of forms was unbounded and incomplete](s3/form-filename.md)
- [The example HAProxy discarded a slow backlog of ffmpeg](s3/haproxy-timeout-discarded-ffmpeg-backlog.md)
- [A long copy's response lacked its source version and encryption](s3/headers-of-a-long-copy.md)
- [Clients could not parse a result that repeated an unusual key](s3/ill-formed-keys-in-results.md)
- [An interrupted DeleteBucket made objects unreadable for 2 minutes](s3/interrupted-delete-bucket.md)
- [A copy ignored a source condition that it could not parse](s3/invalid-copy-conditions.md)
- [ListObjects left its Prefix unencoded](s3/list-objects-prefix-encoding.md)
- [aws s3 sync --exact-timestamps downloaded everything in every run](s3/listed-milliseconds.md)
- [The log of a part copy's source had the wrong object size](s3/logged-size-of-a-part-copy.md)
- [A long copy onto a busy key failed, or lacked its version ID](s3/long-copy-keeps-id-on-busy-key.md)
- [A long copy had no version ID header](s3/long-copy-lacks-version-header.md)
- [A long copy reserves its version ID when its headers leave](s3/long-copy-reserves-version-id.md)
- [`mc mv` took a failed long copy for a success](s3/mc-took-copy-error-for-success.md)
- [The example nginx dropped the uploads that ffmpeg had closed](s3/nginx-dropped-uploads-after-close.md)
- [Behind the example nginx, ffmpeg lost a segment after every 1,000 requests](s3/nginx-ended-connection-of-ffmpeg.md)
- [The lingering close of nginx discarded a DASH stream](s3/nginx-lingering-close-discarded-uploads.md)
- [Behind nginx, a live stream with `-http_persistent 1` lost its end](s3/nginx-response-discarded-pipelined-uploads.md)
- [Serving ordinary clients](s3/ordinary-clients.md)
- [GetObjectAttributes and partNumber numbered parts differently](s3/part-number-gaps.md)
- [The checksum of an empty body in a URL was not verified](s3/presigned-empty-checksum.md)
- [pyarrow timed out on a large copy, and every attempt was committed](s3/pyarrow-large-copy-timeout.md)
- [A refused PUT made the gateway discard ffmpeg's upload](s3/refused-write-superseded-ffmpeg-upload.md)
- [A repeated Complete ignored the part numbers](s3/repeated-complete-ignored-numbers.md)
- [Another node's restart discarded ffmpeg's backlog](s3/restart-discarded-ffmpeg-backlog.md)
- [Refusing what is not implemented](s3/s3-strict-requests.md)
- [A copy within one key undid a write during an upgrade](s3/self-copy-before-version-3.md)
- [A copy within one key committed after the deletion of its paged source](s3/self-copy-of-deleted-paged-version.md)
- [A copy onto its source undid a concurrent write](s3/self-copy-undid-concurrent-write.md)
- [A tab in a signed header got SignatureDoesNotMatch](s3/signed-header-tab.md)
- [A stop closed the idle connection of the DASH manifest](s3/stop-closed-connection-of-dash-manifest.md)
- [A stopping gateway discarded the backlog of a fast ffmpeg](s3/stop-discarded-ffmpeg-backlog.md)
- [A tag with a control character made the tags unreadable](s3/tag-control-characters.md)
- [A takeover froze the playlist at a stopping gateway](s3/takeover-froze-ffmpeg-playlist.md)
- [The TCP port of the example HAProxy marked HTTPS as insecure](s3/tcp-port-marked-https-as-insecure.md)
- [pyarrow's `move` deleted the source of a copy whose gateway had crashed](s3/truncated-copy-was-success.md)
- [Pages of uploads disagreed during a rolling upgrade](s3/upload-order-during-upgrade.md)
- [A reference to a surrogate deleted another key](s3/xml-character-references.md)
- [Checking XML against a shape](s3/xml-shapes.md)

## storage

- [`device stop` succeeded while an abandoned opening held the disk](storage/abandoned-device-open.md)
- [The audit missed a corrupt manifest](storage/audit-missed-corrupt-manifest.md)
- [The audit reads a hard disk in physical order](storage/audit-order.md)
- [Blob layout and hedging](storage/blob-layout.md)
- [Containers for large blobs](storage/containers.md)
- [Contiguous large transfers on hard disks](storage/contiguous-large-transfers.md)
- [Continuous deletes kept one partition's lease of the headroom](storage/continuous-deletes-renewed-headroom-lease.md)
- [Log replay found corrupt blobs and only logged them](storage/corruption-found-by-replay.md)
- [A dead hard disk stayed online](storage/dead-hard-disk-stayed-online.md)
- [A delete marker was refused on full disks](storage/delete-marker-on-full-disks.md)
- [On full disks a DELETE was refused together with a PUT](storage/delete-refused-with-put.md)
- [A full device refused deletes while its index was compacted](storage/deletes-refused-during-index-compaction.md)
- [Empty containers kept a disk full](storage/empty-containers-kept-disk-full.md)
- [Failed writes exhausted the reserve of full devices](storage/failed-writes-exhausted-the-reserve.md)
- [Without controllers, hung reads used up a node's request limit](storage/fetches-behind-hung-read.md)
- [Tombstones of keys that it never stored exhausted the reserve of one full node](storage/foreign-tombstones-exhausted-the-reserve.md)
- [Full primaries kept their tombstones](storage/full-primaries-kept-tombstones.md)
- [A damaged disk that hung late in the start blocked its node](storage/hang-in-loss-acknowledgement.md)
- [After a step back, `headroom` kept a full device from deleting](storage/headroom-after-step-back.md)
- [`headroom` stayed behind when an index was moved](storage/headroom-stayed-after-index-move.md)
- [Holes in live blobs were not reported](storage/holes-in-live-blobs-were-not-reported.md)
- [Three system calls could cost more than their disk](storage/hung-and-interrupted-system-calls.md)
- [A hung disk kept the other disks from opening](storage/hung-disk-directory-lock.md)
- [A node exited if its only disk hung during the start](storage/hung-disk-during-start.md)
- [A hung disk stopped the repair by its node's daemon](storage/hung-disk-repair.md)
- [A hung disk used up the request limits of its node](storage/hung-disk-request-limits.md)
- [A hung disk crashed its node at 10,000 threads](storage/hung-disk-threads.md)
- [A hung disk was never reported](storage/hung-disk-unreported.md)
- [A hung flash drive was logged as the hard disk](storage/hung-flash-was-logged-as-hard-disk.md)
- [A hung read stopped its node's heartbeat](storage/hung-read-heartbeat.md)
- [A disk whose reads hung kept its coordinators](storage/hung-reads-coordinator.md)
- [An index compaction took all free space](storage/index-compaction-took-all-space.md)
- [An index recovery dropped the copies of earlier releases](storage/index-recovery-dropped-upgraded-copies.md)
- [One bad block cost an index recovery a whole frame](storage/index-recovery-dropped-whole-frame.md)
- [Recovery of a lost index](storage/index-recovery.md)
- [Disks that opened late multiplied the memory for plain copies](storage/late-disks-exceeded-cache-budget.md)
- [A lazily unmounted device wrote into the bare mount point](storage/lazily-unmounted-device.md)
- [The write-ahead log moves to the index's disk](storage/log-on-flash.md)
- [The end of the blob migration was not logged](storage/migration-end-was-not-logged.md)
- [A node exited if all its disks were slow at its start](storage/node-exited-on-slow-disks.md)
- [Missed tombstones of many partitions kept a device full](storage/open-level-0-of-missed-tombstones.md)
- [An original index directory trusted containers that its image had reused](storage/open-reused-container-ids.md)
- [Overwrites exhausted the reserve of a shard's full disks](storage/overwrites-exhausted-the-reserve.md)
- [Parts used up the reserve of a full listing shard](storage/parts-exhaust-reserve.md)
- [A commit without file descriptors kept the reads of its device paused](storage/reads-paused-without-descriptors.md)
- [A repaired sector cut the log at the next start](storage/repaired-sector-cut-the-log.md)
- [A restart ended all reads after deletes on full filesystems](storage/restart-after-deletes-on-full-filesystem.md)
- [Scans after a start](storage/scans-after-a-start.md)
- [Reads without a primary failed on full disks](storage/settlement-on-full-disks.md)
- [A shared flash drive filled up and stayed full](storage/shared-flash-stayed-full.md)
- [A slow disk was taken for a hung one while it opened](storage/slow-disk-never-opened.md)
- [The first PUT after space was freed got SlowDown](storage/slowdown-after-space-is-freed.md)
- [A sparse copy of the ring blocked a full flash drive](storage/sparse-copy-of-the-ring.md)
- [A starting node deleted the log positions of crashed nodes](storage/start-deleted-foreign-log-positions.md)
- [Small cold objects: index lookups and the commit window](storage/storage-commit-window.md)
- [Storage: a device that knows what it has lost](storage/storage-data-loss.md)
- [Storage: 15 million replicas on a device](storage/storage-density.md)
- [Storage: starting on a full filesystem](storage/storage-full-filesystem.md)
- [Storage: the cost of the index](storage/storage-index.md)
- [Storage: priorities, large frames, and one log for each device](storage/storage-io-scheduler.md)
- [Storage: writing the log and large blobs](storage/storage-log.md)
- [Storage under sustained load: the disk, the commits and the index](storage/storage-sustained-load.md)
- [Storage: a write-ahead log in front of the segments](storage/storage-write-ahead-log.md)
- [Storage: a hash table in place of Pebble's memtable](storage/storage-write-buffer.md)
- [One seek for a small cold GET](storage/stored-plain-copies.md)
- [A delete of a noncurrent null version was refused on full disks](storage/suspended-delete-on-full-disks.md)
- [Timers throttled uploads to hard disks](storage/timers-throttled-uploads.md)
- [Tombstones exhausted the reserve of a filesystem that another program had filled](storage/tombstones-exhausted-the-reserve.md)
- [Tombstones refilled a device that had freed its objects](storage/tombstones-refill-freed-device.md)
- [The expiry of many versions paused on full devices](storage/trash-pages-on-full-disks.md)
- [An unreadable sector of `hole-sequence` failed every start](storage/unreadable-hole-sequence.md)
- [One unreadable sector failed every start of its device](storage/unreadable-sector-blocked-start.md)
- [An unreadable sector of a short segment failed every start](storage/unreadable-short-segment.md)

## testing

- [A second reader found the changed tests of abandoned writes and of three limits as strict](testing/abandoned-write-tests-review.md)
- [The faults that the fourth release admitted](testing/admitted-faults-of-the-fourth-release.md)
- [Tests that assumed an order which nothing guarantees](testing/amplified-races.md)
- [Archives of linked sites](testing/archives-of-linked-sites.md)
- [Independent test of the background budget](testing/background-budget.md)
- [An obsolete range must outlive moves, re-proposals and later settlements](testing/barrier-and-backlog-review.md)
- [An independent test of batched removals, stored evidence and spread expiry](testing/batched-removals.md)
- [`bench` exited with 0 when its bucket was missing](testing/bench-missing-bucket.md)
- [Load generator: verifying every answer cheaply](testing/bench-verification.md)
- [Bugs found, and what found them](testing/bugs-found.md)
- [Review of the tests that lost lines after the second release](testing/changed-tests-review.md)
- [The chaos scenario waited for a node without changes](testing/chaos-waited-for-idle-node.md)
- [The chaos scenario sent a write that the cluster must refuse](testing/chaos-without-second-primary.md)
- [Daemon tests timed out on a deferred checkpoint](testing/checkpoint-timeout-in-daemon-tests.md)
- [The last checks of cluster version 5](testing/checks-of-cluster-version-5.md)
- [Making CI shorter and less dependent on the host](testing/ci-stages.md)
- [Where the docs of the fourth release promised less, or contradicted each other](testing/contradictions-of-the-fourth-release.md)
- [Review of the control path and the disk](testing/control-path-review.md)
- [An independent reading of the data path](testing/data-path-review.md)
- [Review of the code against the design](testing/design-review.md)
- [`dev` could not resume on other ports](testing/dev-on-other-ports.md)
- [`dev` could not resume after `node revoke`](testing/dev-with-revoked-node.md)
- [Test of download windows, hard-disk writes and traces](testing/downloads-and-traces.md)
- [An independent test of encryption found two paths to plaintext, and no wrong bytes](testing/encryption-review.md)
- [Faults that have no fix](testing/faults-without-a-fix.md)
- [The suites on the fourth release](testing/fourth-release-check.md)
- [Storage tests failed now and then](testing/intermittent-storage-tests.md)
- [Leads from the testers of the later fixes](testing/leads-after-the-fixes-of-failbacks.md)
- [The leads of the testers of disks and of workers](testing/leads-of-disks-and-workers.md)
- [The leads and untested changes of the fourth release](testing/leads-of-the-fourth-release.md)
- [Verdicts on the leads about credentials, logs and encryption](testing/leads-on-credentials.md)
- [Review of the load signals](testing/load-signals-review.md)
- [Running a local cluster as separate processes](testing/local-cluster-processes.md)
- [The simulation's model refused a lock that late clocks had prolonged](testing/lock-model-ignored-late-clocks.md)
- [Second reading of the reused memory, the storage and the swap of disks](testing/memory-reuse-review.md)
- [A test gathered the metrics of other tests](testing/metrics-of-parallel-tests.md)
- [Mutation check](testing/mutation-check.md)
- [Serve only from cluster version 5](testing/one-protocol.md)
- [The operator in the simulation and in chaos](testing/operator-in-the-tests.md)
- [Parser tests read bodies without a connection](testing/parser-tests-lacked-connection.md)
- [A test's reads caught up across its fault](testing/pipelined-write-schedule.md)
- [Test of the plans after a loss](testing/plans-after-a-loss.md)
- [Promise check of encryption, imports, the second site and credentials](testing/promise-check-new-capabilities.md)
- [Promise check of the second release](testing/promise-check-second-release.md)
- [Independent check of the promises](testing/promise-check.md)
- [Promises that changed at cluster version 5](testing/promises-changed-at-cluster-version-5.md)
- [The read that seemed to use a declared device came from voters that had not yet stopped](testing/read-through-declared-device.md)
- [Test of the refusals for open losses, and of the upgrade to version 6](testing/refusals-and-upgrade-to-version-6.md)
- [One stall of the host excused a whole load, and a log can feed itself through a replica](testing/review-of-changed-tests-and-workers.md)
- [The limit on obsolete ranges must count the stored ones](testing/review-of-the-testers-fixes.md)
- [Second reading of twelve changes, and of seven weakened tests](testing/review-of-unread-test-changes.md)
- [Second reading of the tests that cluster version 4 and the witnesses changed](testing/review-of-version-and-witness-tests.md)
- [Faults and checks on real processes](testing/scenario-faults.md)
- [Second reading of three loosened checks, and of three tests that had never failed](testing/second-reading-of-loosened-checks.md)
- [Three copies of one fragment confirmed a cold blob](testing/simulated-write-without-data-fragment.md)
- [How protocol code runs in the simulation](testing/simulation-runtime.md)
- [Tests that needed a fast host](testing/slow-hosts.md)
- [Stopped test nodes activated a cluster version](testing/stopped-test-nodes-activated-a-cluster-version.md)
- [Storage: crash tests](testing/storage-crash-tests.md)
- [A test lost its ports while it waited for processors](testing/test-port-reservation.md)
- [A test restored a hook without waiting for its reader](testing/test-restored-hook-during-probe.md)
- [A restore of the controllers voids the evidence of a recorded stop](testing/trusted-voters-review.md)
- [Observations that remain unexplained](testing/unexplained-observations.md)
- [Why the unguarded stale reconstructor sometimes lost no copy](testing/unguarded-stale-reconstructor.md)
- [Upgrades to cluster version 4 and a fresh clone, checked as an operator](testing/upgrade-check-fourth-release.md)
- [The upgrade from 20e8039, and ceph/s3-tests, checked on the release candidate](testing/upgrade-check.md)
- [A test of upload markers assumed equal clocks](testing/upload-marker-and-coordinator-time.md)
- [Review of version tables and batched updates](testing/version-tables-and-batches-review.md)
