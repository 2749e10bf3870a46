# A second site is two imports that never end

The loss of a site lost everything. The goals: replicate versioned buckets with one writable site, let no paused replicator revive a version, and lose nothing in a failback.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Replay the events' contents | Stale by construction, and a repeated event revives. |
| The source pushes versions above a watermark for each key | A second way to write a version with its identity, beside the import. Its order argument had already failed there. |
| Repeat the import periodically | The lag is a listing of the bucket, and absence would have to delete. |
| Send key names, and let the replica list each key | A listing may be stale, so an event could be acknowledged without its version. |
| **Send each changed key's version list from a quorum read, and let an import fetch what it lacks** | One new command, the mirrored delete. The backfill and the comparison are runs of the import. |

The first sketch had an import only at the replica, and ended it at the failover. That drops the marks. A failback must then bring the old primary's last writes into a bucket that has
forgotten its deletions, and must drain the old primary's queue before it may fetch anything, although no command proves that a queue is complete.
So both sites keep an open import and mark every deleted version. The roles are a flag, the queues only make the sites converge, and no safety rule depends on a drained one.
The price is a small record for each deleted key at both sites, for as long as the link lasts.

A failback adopts the unreplicated versions instead of asking which to discard. They were acknowledged, their dates order them, and a client can delete them afterwards.

`x-amz-replication-status` costs a second commit for each key at the primary. Deriving it from the age of the queue would be free, but wrong for an event that is still in its outbox.

## What testing found

| Found by | Fault | Fix |
|---|---|---|
| Reading | A hold goes on, off and on. One worker reads "off" and pauses; the next sees no difference and writes nothing, so the key's counter does not fence the first. | An edit event always writes. |
| Reading | A repeated delete event removes a version again that an operator has restored. | The mark stores the time of each deletion. |
| Simulation | After writes at both sites, the import refused versions below a page, which 17 newer ones create. | The commit first promotes the newer versions to the record, up to its size. |
| Simulation | With clocks behind, both sites issue the previous timestamp plus 1, and the two versions exclude each other. | One site issues even timestamps, the other odd ones. |
| Simulation | After a jump of the controllers' clocks, one version "in the future" stopped the whole queue for hours. | A link skips that check. |
| boto3 | In a failback every version was `different`, and kept its old tags: its copy had stored the default Content-Type. | A site does not compare the headers of its own versions. |
| boto3 | A version from just before the link stayed `PENDING`, because cluster time lags. | The record notes whether it has had an event. |
| Independent test | A fenced site took deletes and holds that never left it, and an edit at the primary lifted a hold set at the replica. | Both are refused. |
| Independent test | After a failover, a DELETE of a version that had not arrived left no mark, and the failback adopted the version. | Such a DELETE marks its ID, and has an event for the link. |
| Independent test | After 257 deletes of a key, an unreplicated version counted as deleted, and as `COMPLETED`. | A refusal by date alone is a conflict, which the failback lists. |
| Independent test | A backfill copied an unrelated bucket that had taken the primary's name. | Each page of a listing is followed by a check of the cluster and bucket IDs. |
| Independent test | A cancelled purge ended the link, and both sites looked healthy. | `status` reports it. Keeping the link would keep the marks, and a purge needs empty records. |

## The end of a failback

Step 4 first took a queue that was empty for 3 s as drained. An edit whose event a fault delayed for longer was replaced by the next backfill.

| Option | Verdict |
|---|---|
| A longer timer | No evidence, at any length. |
| The settlement barrier alone | It proves that no further write is chosen, and nothing about the feed. The fence already runs it. |
| A checkpoint of every partition | It waits for the feed, but also needs all primaries and no move, so one absent node would block a failback. Not built. |
| Only the checkpoint's wait for the feed | Chosen: `register.FeedBarrier`, one request and one quorum round per partition. The coordinator confirms its ballot first, because a superseded one has an empty feed. |

The check of the bucket's identity first made `backfill` wait forever, because the driver repeats every failed listing. The progress now has a flag that ends the waiting command.
The driver still repeats the listing, since a misdirected load balancer can be corrected.

| Later find | Fix |
|---|---|
| A load balancer's plain 404 counted as a deleted version, which was then `COMPLETED` and never fetched. | Only an S3 error code from the linked bucket proves absence. A HEAD has none, so a GET follows it. |
| A comparison hid the failed versions of the backfill before it, and a failback made that replica the primary. | Each failback runs its own backfill. |
| A backfill that got 403 or 404 retried without ending the waiting command. | It sets the same flag, also after a failed batch, and `status` reports it. |

## Mirrored deletes and the breakers

They first obeyed a tripped breaker but counted against none, so a mass delete reached the replica's trash whole. Only the last option was built.

| Option | Verdict |
|---|---|
| Report the count afterwards | A crash loses it, and a window of 4,096 passes before the trip. |
| Queue them for a daemon | A second durable queue, and a version that is acknowledged as deleted but readable. |
| A permit with the hourly limit for all | A 30-day rule removes 3.3% at midnight, and would trip the cluster's 2% each night. |
| **A permit for each batch, with the daily limit for expiry** | The existing refunds and allowances apply. The bucket's revision replaces the lease. |

The cost: a trip, or an outage of the replica's controllers, now stops all later changes of the bucket. A commit starts within its permit, but the coordinator does not check that deadline.
So a paused node can apply one batch late, if the run is still current and no breaker is tripped.

## Deletes at a replica

A delete by version ID was accepted there, to remove a version whose lock had stopped a mirrored delete. After a failback, a client of the former primary thus got 204 for a version that the new primary kept, with the status `COMPLETED`.
Sending such deletes back would make both sites writable. They are now refused, and a repeated DELETE at the primary covers the locked version. That does not work for an ID of another store, which no command can name while it is absent.

## Lag

The target was a p99 under 10 s at half of the peak PUT rate. **It was missed.** Two clusters of 5 nodes on tmpfs shared 32 cores with other work, at load averages of 50-150. A TCP proxy added 80 ms.
`ringstore bench` sent uniform PUTs of 4 KiB for 15 s, and a probe timed about 80 objects from their PUT to a HEAD at the replica, so its p99 is the maximum. Without a link the peak was 15,000-40,000 PUT/s.

| p99 in seconds, each run | 1,500 PUT/s | 4,000 | 8,000 |
|---|---|---|---|
| 64 keys of a message at a time | 1.4 | 3.1, 11.5 | 27.0 |
| All keys at a time, within 512 MiB for each node | | 1.6, 6.1 | 18.7, 23.0 |

The runs vary with the other work by more than the variants differ. The second was chosen for its bound: a window of 4,096 events takes two messages in sequence, each with 2 round trips instead of up to 5.
With one window at a time that allows about 10,000 keys/s at 80 ms. The machine gave about 4,000, because each object also costs a read and a commit at the primary, and a signed GET, a read and a commit at the replica.
The next steps would be small bodies inside the message, several windows in flight, and batched acknowledgments. None was tried.

A later profile at 8,000 PUT/s was flat: the replica's nodes used 14 CPU seconds in 10 s, and a window took about 2 s. That suggests the wait for each window's slowest key, not a hot function.
Windows of 16,384, and of 32,768 with 32 messages at a time, were timed alternately. At load averages of 100-350 the source itself reached only 1,800-8,000 PUT/s, so the runs prove nothing, and neither was kept.

| Window | PUT/s reached, and seconds until the queue was empty |
|---|---|
| 4,096 | 7,972: 31.6; 6,601: 59.6; 2,393: 18.9 |
| 16,384 | 4,214: 17.1; 1,942: 19.6; 3,378: 13.9 |
| 32,768 | 3,908: 13.8; 1,847: 8.7; 1,861: 15.1 |
