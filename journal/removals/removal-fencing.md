# Fencing the daemons

## Problem

A daemon can be paused between any check and the action that follows, for longer than any timeout. Its node can be as stale as
it is. Neither may remove a copy that the cluster needs.

## What other stores do

This is from the project's survey of their sources, documents and issue threads. We reproduced none of the failures.

| Store | Mechanism or failure | What we take |
|---|---|---|
| Swift | A handoff deletes after pushing to the primaries of its own ring file, and receivers check no ring. Two nodes on different rings pushed to each other, and both deleted. | A confirmation counts only from a primary at the same placement epoch. A device that knows a newer epoch commits no older removal. |
| Ceph | Messages carry map epochs. A former holder keeps its data until the complete acting set releases it. | The epoch is in the request, and the owner of the disk checks it. Nothing is removed during a move. |
| Scylla | Old requests drain before a new fence version takes effect. | Permits return or lapse before the next epoch. |
| HDFS | After a failover, no replica is invalidated until its holders report again, because old orders may be outstanding. | An order lives for 3 s, and a new leader waits that long. |
| Cassandra, Swift | Tombstones go by age, so a node that is absent for longer revives objects. | Only a checkpoint permits a reclaim, so disk pressure can shorten the age safely. |
| MinIO, SeaweedFS | Missing or local information was taken as proof that data was dangling. | Silence and absent keys prove nothing. |
| Garage, Magic Pocket | The decision is checked again after a delay. | Emptying the trash is a second removal. |

## Options

| Option | Result |
|---|---|
| The daemon checks its lease and epoch before it deletes. | A pause after the check defeats it. Our daemon makes no such check, so the tests exercise the node's. |
| The node compares the daemon's epoch with its own. | It passes if both are stale. It remains as a cheap first refusal. |
| A permit from the controllers for each object. | One Raft entry for each overwrite. |
| A permit for each batch, checked again inside the commit. | Chosen. A batch has about 4,096 blobs from up to 256 partitions, or 256 versions. |

The planners run in the node, and the daemon only schedules them. A plan in the daemon would send every inventory across a
socket, need its own durable cursors, and still be repeated by the node as evidence.

## Measurement

We disabled each of the 17 functions of `fence/checks.go` in turn, with a Go overlay that makes it accept everything. The tests
of the package failed for all 17. Several checks overlap, such as the request's epoch, the permit's and the commit's. So the
tests require the expected cause in the log, and not only that the data survives.
