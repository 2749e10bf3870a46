# Faster suspicion, and disks that answer late

## Suspicion

Suspicion took 50 ms until a ping and 100 ms until its answer. If the silent node coordinates a listing shard, that holds up all writes of the shard.

| Option | Verdict |
|---|---|
| Lower both constants | Rejected. A contended machine stalls processes for 50 to 150 ms, and each false suspicion causes takeovers and may make a listing lag. |
| Lower them only while nothing has stalled | Chosen. The ping follows after 20 ms while pings are rare. Its answer may take 30 ms plus twice the longest recent ping or stall of the process itself, up to the old 100 ms. |

The margin starts at its maximum and decays within 21 s, so a new process and a contended cluster keep the old delay for the answer. The gain is by arithmetic:
about 60 ms instead of 160. It was not isolated on real processes, because the only quiet machine was starved by its host in both attempts, with 9 to 16 of its 32
processors waiting. On 14 separate machines at 480 ops/s each, single runs gave a cold PUT p99 of 50 ms before and 75 ms after the faults, 54 with a disk at 20 IOPS,
76 with 10% loss and 62 with a one-way cut, all on a node that was no endpoint.

A listing of a shard on a paused node still waits for the handover, 125 ms plus 64 round trips. With one shard, that is over 1% of a run of 20 s.

## A write behind a hung read

The node answers pings, so the gateway waited 10 s, and the write then failed.

| Option | Verdict |
|---|---|
| Give up after a fixed time | Rejected. An unknown outcome forces a new ballot, so an overload would depose every coordinator. |
| The stalled coordinator refuses the writes that it has not proposed | Rejected. It needs another lock for each write, and misses a task that hangs under the replica's mutex. |
| The gateway looks up the coordinator after 0.4, 1.2 and 2.8 s, and repeats the write under the ballot of another device | Chosen. The lookup starts the device's own check, and deposes nobody. The write succeeds after 1.2 s in the simulation. |

A disk whose reads hang while its commits finish still keeps its coordinators.

## A slow disk that yields and returns

A disk with commits of 700 ms counts as stalled between two of them, and yields. Each checkpoint handed its partition back, and listings then waited 590 to 740 ms,
every 15 s in the simulation. A partition now stays with its coordinator while the first primary's accepts are late, and the slowest listing took 7 ms.

On real machines, 0.1% of the requests of one 5 s window took 1 s, GETs included, beside a disk at 20 IOPS. The simulation did not reproduce that, and its cause is unknown.
