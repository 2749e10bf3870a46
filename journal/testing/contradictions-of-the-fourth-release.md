# Where the docs of the fourth release promised less, or contradicted each other

Models that listed the promises of 98c747e1 also noted each one that was weaker than in the second release or the brief, and each contradiction. A model that wrote none of the docs compared
those notes with today's docs and code. The classes are those of [the admitted faults](admitted-faults-of-the-fourth-release.md), which has the evidence for rows that say "admitted".

## Less than the brief

| The docs said | Class | Evidence |
|---|---|---|
| A PUT that gets `ServiceUnavailable` may be saved | No fix | [Argument](faults-without-a-fix.md) |
| A saved object can answer 503 after the loss of two nodes | Fixed | [Entry](../protocol/lineage-of-a-reproposal.md) |
| So it can after a power loss, while a node is absent | No fix | Admitted |
| So it can after three kinds of restore | Fixed | Admitted, with what remains after an unconfirmed one |
| A late write can undo a later one | No fix | Admitted. The case of an absent key is refuted. |
| A recent image among a whole quorum's disk faults loses writes, and a rebuild revives deletes | Limit | Both need more lost disks than the brief covers. |
| An import or a replica serves older versions, and the old primary takes writes | No fix | [Argument](faults-without-a-fix.md) |
| Deletes at the source, in a gap or with a bypass are revived, and many deletes hide other versions | Fixed | Admitted, with what remains after a gap |
| A copy is removed once it is "not needed" | Fixed | The README has the brief's words again. The check was never weaker: `surplus-copy` in [removals](../../docs/removals.md#the-three-steps). |
| A later coordinator completes a removal after its permit | Limit | It was proposed under the permit and may be chosen. It moves a version to the trash, whose retention starts again, and removes no copy. |
| A valid but mistaken rule or purge runs until a breaker trips | Limit | It is an order, and the trash undoes it. |
| After a partition rebuild, listings get 503 for longer than 60 s | Limit | It follows the loss of a quorum, and no page is wrong. |
| After a declared loss, listings may need `rebuild-index` | Limit | Only if every holder of a write was lost or rolled back, which is more than two nodes. |
| In an overload the 503 comes late, and a slow node runs out of memory | Fixed | Admitted, with what remains |
| The largest run missed its targets, and had tiny objects and no hard disks | Limit | Admitted |
| Objects depend on key files that are on no data disk | Limit | That is the purpose of encryption. Every controller has the master key. |

## Weaker than in the second release

| Change | Class | Evidence |
|---|---|---|
| A quorum of running voters no longer suffices after a power loss or a restore | No fix | [It could be a disk image](../protocol/trusted-quorum.md). |
| Restores left objects unreadable, dropped buckets, and made original disks count as old | Fixed | Admitted |
| A cold-class version of a hot bucket survives two nodes, not four | Limit | Its record has three replicas, and the brief asks for two. |
| Memory snapshots and some rollbacks of the controllers are outside the fault model | No fix | [Argument](faults-without-a-fix.md) |
| A declared loss counts as a disk fault | Limit | It discards a disk. |
| A revocation can time out, and every change needs the witnesses | Limit | The command fails. Success would [be wrong](../protocol/write-in-progress-outlives-revocation.md). |
| Revoking a root key leaves the keys that it created | Fixed | [The command lists them](../access/keys-of-a-revoked-root-key.md). |
| Ending a restored move makes a revoked certificate valid | Fixed | [Entry](../access/revoked-node-returned-with-its-certificate.md) |
| Requests wait over 5 s in an overload, slow transfers starve a tenant, and deleted buckets fill a catalog | Open | Admitted, each with its present state |
| A request is refused after 5 s for slots, and a gateway closes idle or stalled connections | Limit | Those are refusals under overload, without effect. |
| One reservation may exceed a tenant's share of memory | Limit | It runs alone. [Uploads](../gateway/uploads-exceeded-their-reservation.md) now stay within theirs. |
| An overtaken write, a late bucket change or a half-closed write is refused | Limit | None has an effect. |
| A long copy fails if its key receives another version | Fixed | [Entry](../s3/long-copy-keeps-id-on-busy-key.md) |
| The presigned checksum, `--exact-timestamps` and slow downloads left the known issues | No fix | Admitted. The README names them again. |
| ffmpeg's HLS output does not work with defaults | Fixed | Admitted, with what remains |
| A waiting write cancels DeleteBucket, so an empty bucket gets 409 | Limit | The bucket was about to get an object, and a repetition succeeds otherwise. |
| A lock outlasts its date by each outage of the controllers | Limit | It never ends early. |
| A failed part counts towards the quota until its upload closes | Limit | Quotas are soft. |
| ACL reads omit only public groups under `IgnorePublicAcls` | Limit | They show the grants in effect, and the log service's is one. |
| The log service, an import and a link write without a key of the tenant | Limit | The first needs the tenant's grant, and the others an administrator. |
| An edit that enlarges a paged version can get 400 | Limit | It is a stated bound of one key, and has no effect. |
| Five seconds of silence of any voter excuse a missing listing entry, and a full backlog refuses writes | Limit | The brief permits lag during a fault, and 503 under overload. |
| A rebuild of one hot partition stops all listings | Limit | They were wrong before. |
| With an index directory, acknowledged writes may be only on the flash | Limit | Both drives are one device, and the write has its other copies. |
| Deletes and reads can end on full disks | Open | Admitted |
| An idle device notices a full or unmounted filesystem after 15 s | Limit | A write notices it at once. |
| Mirrored deletes need no lease, and transitions no breaker | Limit | The first have a permit that [the commit checks](../objects/mirrored-delete-permit.md), and the second remove no version. |
| A trash restore fails for several states of a key | Limit | It names them, and the docs again say that it replaces no client's object. |
| Garbage can stay a day longer, and scans take longer under load | Limit | They cost space and time. |
| The audit skips plain copies | Limit | They count for no durability, and each read checks them. |
| Degraded objects are an estimate | Limit | It is marked as one. Its count of transitioned objects is admitted. |
| `ok` allows 10 fragments and unread corruption | Limit | Ten fragments meet the brief, and [no zone is claimed for them](../operations/site-verdict-of-recent-objects.md). |
| The 1.2 s after which a write is repeated is no longer stated, and a node without a disk waits | Limit | The takeover has its own times, and such a node serves nothing. |
| A node needs 4 GiB, and the load at full size missed its target | Limit | Admitted |
| Credentials may be readable by their group | Limit | Containers need that, and the owner chooses the mode. |
| A renewal needs a majority of the controllers | Limit | One controller cannot rule out a revocation. |
| A daemon receives the IDs of S3 keys | Limit | It gets no secret. |
| Rolling upgrades begin at the third release, need a port, and an older cluster waits for all nodes | Limit | [A decision](../operations/minimum-cluster-version.md). All stored data opens. |
| `node reweight` does not bring back an offline device | Limit | It may be detached, and the command says which one does. |
| Replacing the authority can need the old one, and a repeated join needs its directory | Limit | Each command fails and says so. |
| nginx can give 502, and a gateway without the master key is not ready | Limit | Admitted; and that gateway could serve no object. |

## Contradictions

All are removed from the docs. The table says which side was true.

| Subject | What holds |
|---|---|
| Whether the other known issues break a promise | Some do. The README names every open bug and every fault without a fix. |
| Whether a daemon can be made to remove data | Not by a wrong request. A valid order is obeyed. |
| Which power loss makes a partition wait | Any that leaves it without a trusted quorum. One voter's suffices while two are down. |
| Whether `ok` puts every copy on its primary | Not those of recent writes. |
| How many nodes a cold object survives | Four in a cold bucket, and two in a hot one. |
| Whether an order depends on a wall clock | No record version does. The order of arrival uses estimated clocks. |
| Whether a removal can follow its permit | Only one that was proposed under it, and that no read has superseded. |
| Where a plain copy is, and the size of a cold object | In memory or after fragment 0, which makes a small object take 2.5 times its size. |
| Whether an index can be rebuilt | Its blob entries can, and its records cannot. |
| Which index opens during a recovery | The old one does, and the new one does not. |
| Whether a copy of a device needs its holes | It opens without them, and takes more space. |
| Whether a write can last over 20 s | The request can. No attempt begins later. |
| Whether a timed-out write undoes a later one | It can, in the listed cases. |
| Whether a slow receiver or replica delays writes | Only once its backlog has filled the disks. |
| The code for an overtaken part | `ServiceUnavailable` |
| Whether a request waits over 5 s for slots | Outside a lasting overload it starts then, and can take longer. |
| Whether slow downloads harm a second tenant | Not in the measured run. More of them are admitted. |
| Whether a restore returns what a client has deleted | Only what a client of the other site has deleted. |
| Whether cold classes are always erasure-coded | Once there is a cold ring. |
| Whether imports have log lines | Not at their destination. Their source logs and bills the reads. |
| The lag of a quota's usage | 2 s, or that of the listings after a fault. |
| Events at a replica, a replica as a log target, and messages in flight at `unlink` | It causes no event, refuses each delivery, and takes no message once `unlink` has returned there. |
| Credentials that the group can read | They are accepted. |
| Which roles can read secret keys | All but the daemon and the observer. |
| Whether rolled-back controllers serve an old catalog | Within the limits of the witnesses, they can. |
| Whether a revoked key's ID can be created again | Only if it was created after the restored backup too. |
| When `status --wait` must succeed | Before planned work, and after each runbook. |
| When a restore is needed | Also after the loss of most nodes. |
| The number of controllers | A cluster starts with 3 or 5, and can have 9. |
| The file for `rebuild-index` | That in the daemon's state directory. |
| Whether original disks restore a quorum | Unless an unconfirmed restore has come between. |
| Whether `node reweight` readmits a stolen host | Unless it has `--new-credentials`, as the runbook says. |
| How many alerts have a test | 9 of 32. |
