# Faults that have no fix

A model that wrote none of the code went through the [admitted faults](admitted-faults-of-the-fourth-release.md) that can lose data or give a wrong answer, and had no argument in the journal.
These arguments are reasoning, not experiments. Each pairs the fault with a history that the cluster cannot tell from it, and in which a promise requires the same answer.

| Fault | The history that looks the same | What could still be built |
|---|---|---|
| A node resumes from a snapshot of its memory and disk, and outvotes the absent holders of a later write | It was paused at the snapshot, and the write was never sent. With two primaries down, the three other voters must then serve. Their state is equal in both, and a read asks no controller. | Its next heartbeat could show a log position below the recorded one, and restart the device. That would shorten the exposure, and not end it. It was not built. |
| The controllers return to old disks or memory, and the witnesses that answer lack the lost change | The change was never made. Waiting for every witness would let [one dead node](../controller/nodes-as-witnesses.md) stop the controllers. | |
| A forced restore without the nodes' catalogs makes a revoked key or certificate valid again | The revocation was never made. Every copy of it is absent, by the definition of that restore. | Revoking all keys would lock out every tenant, and no certificate could then revoke or issue anything. The command asks first, and `status` reports the catalog as unconfirmed. |
| After `failover`, the old primary takes writes | The link is down, and no failover has happened. The primary's writes must not wait for the replica, and `failover` must need nothing of the primary. | A third site could hold a lease, at the price of refusing writes without it. The failback adopts those writes or names them. |
| A replica, or a bucket during its import, serves an older version than its source | The source has had no later write. | Synchronous replication. |
| A proxy repeats a write that has committed, and the repetition gets 412 or `SlowDown` | A client sends the same signed request twice, and the second must fail its condition. The answer is true of the request that it answers. | The [example configurations](../gateway/nginx-repeated-writes.md) repeat no write. |
| A balancer adds no forwarded address, so a policy sees the balancer | A client has that address. | |
| An imported version has neither an MD5 as its ETag nor a checksum, and the source returns wrong bytes | The object has those bytes. A second download repeats the source's corruption, and TLS already covers the transfer. | The run counts each such version. |
| A PUT gets no answer, or 503 `ServiceUnavailable`, and is saved | It was saved, and its success was lost on the way. No protocol lets both ends agree on the last message. | |
