# A drain counted copies on a node that had died since

**Found by** a model tester. A model found the same mistake in moves and `node can-stop` by reading.

**How it showed.** One of six nodes was destroyed while a removed one verified its copies. Half a minute after the down mark, `node progress` said
"safe to switch off". Without the removed node, about 9,000 of 16,000 objects had two replicas.

**Cause.** A verification started again only after a change of the placement or of an incarnation. A device that dies, goes offline or is stopped changes neither.

**Fix.** A move or drain remembers the devices whose copies it has counted, and probes each before its report. If one stays silent for 10 s, its partitions
are verified again, which puts its copies on handoffs. `can-stop` now counts down handoffs as well as stopping ones while they may hold copies.

On real processes, all 49 sampled objects of which the removed node had held a copy then had three replicas. Another 8,051 objects, of partitions in which it had held none,
lacked the dead node's copy and waited for `repair-after`.

**Rejected.** With the down marks in `evidenceScope`, every short outage, also of an empty handoff, would discard hours of work, and a node that is not marked
down yet would still count. Waiting until no node is down would never end in a large cluster.

**Cost.** One empty inventory query for each holder and report. A holder that is silent at the end costs a second verification of its partitions.

**Limits.** The verdict describes the time of the probe; the report is retried for up to 15 s. A later failure is an ordinary one, and does not withdraw the verdict.
So is a failure that concerns only blobs of which the drained device holds no copy.

**Unchanged, by reading.** The evidence for a surplus removal lasts for one request, and the copy stays readable in the trash until new evidence frees it.
`status` is never `ok` while a listed device is down.

**Tests.** `TestDrainDoesNotCountCopiesOfFailedNode`, `TestMoveDoesNotCountCopiesOfFailedNode`, `TestDrainKeepsItsProgressAfterHarmlessFaults`, `TestJudgeStop`.
