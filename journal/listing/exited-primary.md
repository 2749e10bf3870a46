# Pages waited 5 s for a process that had exited

## Problem

About one run of `dead-node` in three stalled for 4 s. Latencies by operation showed that only LIST did: 3.7 s, beside at most 226 ms for the others.
In a closed loop every connection soon waits in a LIST, so the throughput fell too.

The guess, a dead coordinator, was only part of it. `node remove` changes the placement epoch, which starts a new session of each affected shard. That session asks **every** other primary
for its handover, until the dead one is marked down. With two buckets, the dead node of 14 is a primary of one of their shards in 38% of the runs.

[An earlier fix](listing-handover-after-connection-reset.md) had caused it. The transport gave one error for a reset and for a refused dial, so both had to count as silence.

## Options

| Option | Killed process | Paused process, or silent host | Cost |
|---|---|---|---|
| **Skip a primary whose host refuses the dial** | At once | 5 s | None for a request, and no new message. Chosen |
| Skip a primary that all voters suspect | At once | About 0.2 s | A stall of that length hides acknowledged writes. That was the earlier bug |
| Send each hint to two primaries | At once | At once | Up to one more call for each PUT. Not built |
| Ask every Feeder for its unfinished changes | At once | At once | One call for each node and session. The silent node is a Feeder too, so its own writes to its own shards need a second holder, and two silent nodes still wait. Not built |

The first version took the refusals of the session and of one relay as proof. Its test failed: a firewall that rejects the other two primaries hid a write,
because the relay was one of them. Now every reachable voter must be refused. A firewall that rejects all of them counts as a failure of that node.

## Result

`KEYS=5000 PEAK_WARMUP=1 DURATION=2 CONNECTIONS=32 benchmarks/run.sh dead-node`, alternately, on a busy machine:

| Slowest LIST of each run | ms |
|---|---|
| `5bce0a6f` | 28; 3,703; 78; 3,621 |
| With the change | 28; 78; 83; 71 |

Four runs could all miss the trigger, so the simulation kills the coordinator of the shard, and pauses a node that is none of its primaries
(`TestKilledAndPausedNodesKeepTailLatency`, 16 s from the fault, without CPU time):

| p99 healthy; impaired, in ms | GET | PUT | LIST | Slowest LIST |
|---|---|---|---|---|
| Hot | 1.0; 1.0 | 5.0; 5.0 | 4.9; 5.2 | 15 |
| Cold | 1.8; 1.9 | 8.9; 9.4 | 5.8; 7.3 | 15 |

**Open.** A new session still waits 5 s for a paused primary, also for one that has never coordinated the shard. Skipping only those needs a list of former coordinators in the header.

## A paused primary, again

The target of 1 s for the first page also covers a pause. **It is missed**, and nothing was built. A paused coordinator holds the only index copy of the last 200 ms
of acknowledged writes, so a page either waits or gets them from another holder.

| Other holder | Why not yet |
|---|---|
| None: skip the primary after 0.7 s of silence towards every voter | A stall of 0.7 to 5 s would then cost a right answer, and not only time |
| A second primary, which gets each hint | Up to one more call for each PUT, where CPU time is the scarcer resource |
| Every Feeder, asked once to make its changes of the bucket durable, and to refuse the replies of the old ballot | The best candidate: no cost without a fault. It needs a second holder for the 1/N of the writes whose Feeder is the paused node, one call for each node and session, and still waits 5 s beside a second silent node |
| The voters, from their change indexes | It tolerates two silent nodes, but their fed position lags by seconds, so each session would read tens of thousands of records |
| The voters, only for the partitions of which the silent node is a primary | It reads 3/N of the changes, covers the silent node's own Feeder, and costs nothing without a fault. But every stall of a primary would make each of its sessions call all nodes and start disk reads there, also under overload |

With 30 tenants and `stalling-node`, the slowest listing took 2.3 to 5.0 s after the dead node fell silent. On 240 nodes, two silent ones coordinate under 1% of the shards,
so in a run of 5 minutes the wait affects under 0.02% of the listings, by calculation.
