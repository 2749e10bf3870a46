# Promise check of encryption, imports, the second site and credentials

A model that wrote none of the store listed the promises of the new capabilities, and tested them through S3, STS, IAM and the commands.
Random faults exposed one bug. Reading the code, and aiming a fault at each suspect, exposed five more.

## Finds

Each was reproduced at `dfc1a44e`, and passed without its trigger. Three rest on a fact that was read once and used later.

| | Trigger | Effect | Cause |
|---|---|---|---|
| 1 | A paused or cut-off gateway misses PutBucketEncryption | 48 of 48 later PUTs, copies and new uploads got 200 with the previous default. Deleting that key in Vault would lose them. | The commit repeated the authorization under the newer catalog, but not the choice of the key |
| 2 | It misses the start of an import, or a new default key whose predecessor is then deleted | 400 for 8 of 8 reads, copies and deletes with an imported version ID, and `KMS.NotFoundException` for 2 of 2 PUTs | Nothing confirmed the cached bucket before the refusal |
| 3 | A client deletes a version by ID before an open import has delivered it | 204, and the next run makes it readable | The mark recorded only versions that were present |
| 4 | A backfill fails while Vault is unreachable; then `replication compare`, and `failback` | Exit code 0, and 404 for a saved object at the new primary | The failback read `failed` of the latest run, and a comparison counts `missing` |
| 5 | The load balancer of the source answers a plain 404 for 1 to 3 s | A version is `COMPLETED` and never reaches the replica. `import --wait` exits with 0 after 44 of 200 keys. | Any 404 meant that the source had deleted the version |
| 6 | A backup from before a revocation is restored | The key stays revoked, but `key create --access-key` accepts its ID | The nodes' catalogs do not list revoked IDs |

`9fb33aa1` fixed the first: all 48 writes then got 503. All six are fixed at `45806966`, where a repetition of every case and load, also on hard disks, found no violation.

Reading also suggested two that were not reproduced. `ChangeTenantKey` can answer `SlowDown` after an attempt that took effect, if the leader has 4,096 such calls in progress.
An import selects the encryption once for each key, and does not check it at the commit.

## Method

The checker signs its own requests, repeats no write implicitly, and records the interval and outcome of each. Clusters were local processes on one overloaded machine,
with a real Vault, MinIO as the source, and retentions of 2 to 10 s. Each load ran for 100 s with up to three faults at a time, then read its keys again and ran `verify`.

| Load | Nodes | Faults | Requests at `dfc1a44e` | At `08ec1e2c` |
|---|---|---|---|---|
| Objects, versions and uploads, with all three encryption modes, cold classes, transitions, events and sessions | 14 | Kills, pauses, cuts, rotations, outages of Vault and the receiver; lost indexes, power losses, `declare-lost`, controller replacement | 15,501 | 44,001 |
| The same | 14 | The first five kinds; empty and old disks, moves, paused daemons, kills of all nodes | 22,386 | 32,148 |
| The same with imports and suspensions, on emulated hard disks | 14 | The first five kinds; lost indexes, `declare-lost`, moves, kills of all nodes | 26,323 | 58,363 |
| Repeated and paused imports, with clients at both sides | 6 | Kills, pauses and cuts; outages of the source and controllers; empty and old disks, moves | 40,142 | 22,969 |
| Suspensions and IAM calls against writes in progress | 6 | Kills, pauses and cuts; controller replacement, empty disks, moves | 13,914 | 21,196 |
| Failovers and failbacks, some interrupted, with writes to both sites | 6 and 5 | Those of the imports, at one site | 21,046 | 23,314 |
| Writes and listings | 6 | One node paused for 3 s or more | 191,726 | 214,085 |

## Counts

These add both columns, with 521 faults. None of these checks found a violation.

| Promise | Checked |
|---|---|
| Reads return the acknowledged version or a newer one, whole; a refused write has no effect | 182,223 GETs and HEADs, 140,273 PUTs, 48,030 deletes and 10,495 completions succeeded |
| Listings converge | The final listing of each single-writer prefix and versioned bucket |
| An object keeps its encryption across rotations | 86,766 reads of SSE-S3, 86,761 of SSE-KMS, 8,696 of SSE-C |
| Cold classes and transitions keep the contents | 11,615 reads of a class that the write named, and 908 after one of 1,790 transition events |
| A PUT has an event exactly if it takes effect, with ordered sequencers | 133,258 acknowledged PUTs had one, and 11,662 refused ones none |
| An import is complete, revives nothing, and lets clients win | 33 buckets, 147 runs, 1,416 changes by clients, 23,844 reads of versions |
| A paused import writes nothing | 6,862 keys, read twice |
| After a failback, the primary has every acknowledged version, tag and delete | 16 planned and 15 unplanned ones, 23,362 reads of versions |
| A suspension or DeleteAccessKey has ended all access when it returns | 16,407 denials and no success, in 28 kinds of request. 3,038 racing PUTs that were absent then stayed absent. |
| A new key, and a resumed tenant, work at once | 5,380 answers and no denial |
| Temporary credentials work across faults and rotations | 107,771 successes |
| `recover-index`, `declare-lost` and controller changes lose nothing | The reads above, across 13 recoveries whose first attempt had up to 200 ms before a kill, 8 declarations, 5 power losses and 21 replaced controllers |

## Aimed cases that passed

| Suspect | Result |
|---|---|
| A gateway misses a suspension, a resumption or DeleteAccessKey | 420 requests in each run followed the change, or got 503 |
| A gateway misses the start of Object Lock | 8 of 8 requests succeeded |
| A hung Vault takes all of a gateway's slots | 1,500 requests got 503 within 5.03 s, and 2,399 others succeeded within 98 ms |
| A PUT waits in a paused gateway until the tombstone of a later DELETE is reclaimed, also across a restart, an empty disk and a move | None of 160 keys returned |
| 300 deletions at the old site cover a version of the new primary | As documented, the failback reports it, and it stays `PENDING`. The command still exits with 0, and the new primary answers 404. |
| A key expires while the controllers are down | It, its session and the key that it had created ended |
| A restore undoes a suspension, a revocation or `imports finish` | All stayed in force |

## Errors of the checker

- Its first cuts did not separate a node from the controllers. A controller dials nodes too, and both sides then use that connection. The sign was a restricting change that returned in 20 ms.
- The last load first counted every 503 as a violation, and reported 9 at `dfc1a44e`. Seven were the [documented refusal](../../docs/known-issues.md#costs-of-the-safety-rules) of an overtaken write,
  and one came from the paused gateway. The ninth, "too few readable copies", was not attributed, and did not recur. The check now omits the first two kinds. No write failed for an overloaded listing shard.
- As a control, a receiver that acknowledged and discarded 2% of its messages made the check of events fail. The other new checks under load had no such control.

## Not checked

- Plaintext on the disks, the recovery of a lost master key, a sealed Vault, and the expiry of the 5-minute key cache.
- NATS, gap events, webhook signatures, OpenID Connect, session policies and rate limits.
- Locks, checksums and dates in an import or a replica; sources other than MinIO; faults at both sites at once.
- `register.flush_feed` ran in every failback, but no fault was timed to fall inside it.
- A power loss erased only the nodes' memory directories, so no unsynced write was lost. Clock faults, full disks, HTTPS and objects above 11 MiB.
