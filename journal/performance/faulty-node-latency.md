# Latency with one faulty node

## Method

`TestFaultOfOneNodeCausesNoLastingWait` runs GET, PUT and LIST in an open loop on 14 simulated nodes. The faulty node always
coordinates the bucket's only listing shard. On the virtual clock, every millisecond is a protocol wait.

The real runs use 14 local nodes, 20,000 keys and the archive load at 4,000 operations per second for 10 s, with the fault from the
third second. They are single runs on a machine with a load above 600, at a raised priority, and far below 70% of the peak.

## Findings

| Simulation, p99 in ms once the fault is known | Healthy | Before | After |
|---|---|---|---|
| Hung disk, hot PUT | 4.3 | 13.8 | 4.3 |
| Hung disk, cold PUT | 8.4 | 26.7 | 8.3 |
| Hung disk, LIST | 4.4 | 24.7 | 4.9 |
| Slow disk, kill, pause or one-way cut, cold PUT | 8.4 | 8.4 to 8.6 | |

**Wrong guess:** that requests still pay for a dead node. A paused node received no probe, accept, put or read once it was suspected.

**A hung disk was never slow.** Only replies changed a device's score, so every round paid the hedge delay. Counting each expired
hedge delay would mark all devices when the caller itself stalls. A device now counts as silent only when others have finished its
work, six times without a reply between. Blob puts also share the bound of 128 unanswered requests that accepts had.

**Its coordinators stayed.** They refuse all writes once the commit queue is full, and the listing waits for the local disk.

| Option | Verdict |
|---|---|
| Yield when the device is slow | Rejected. A handoff already hides a disk with 100 ms commits, and a busy cluster would change ballots all the time. |
| Check each device periodically | Rejected. A stall of all disks would end all ballots, to no gain. |
| Check after a quorum has voted without the coordinator, or a caller has given up on it | Chosen. It yields after 500 ms without a finished commit. |

**Packet loss cost 200 ms for each lost packet,** the kernel's least retransmission timeout, for all calls on that connection. No
hedge covers a request to a coordinator or a listing shard. `TCP_RTO_MIN_US` lowers it to 8 ms at 250 Hz. `TCP_RTO_MAX_MS` makes a
connection resume 0.6 to 0.7 s after a cut of 4 to 12 s, instead of 1.4 to 6.4 s. Both need Linux 6.15.

**A takeover took two suspicion delays** if the next primary had not yet missed the coordinator: 313 ms in the simulation. The
request now names the primaries that its caller suspects, which also saves the second request that used to force the takeover.

| Real, p99 in ms | Hot GET | Hot PUT | Cold PUT |
|---|---|---|---|
| Healthy, three runs | 5.4, 6.1, 5.1 | 12.9, 12.3, 11 | 22.4, 19.3, 16.1 |
| 10% packet loss, before | 199 | 492 | 459 |
| 10% packet loss, after | 22 | 33 | 72 |
| Hung disk, before | 12.8 | 21.4 | 42 (p50 22.5) |
| Hung disk, after, two runs | 11.6, 13.8 | 15.2, 21.1 | 29, 37 (p50 8.4, 10) |
| Slow disk, after | 7.9 | 18.9 | 44 |
| Inbound cut, probably of the cold bucket's shard, after | 7.6 | 17.4 | 219 |
| Outbound cut, after | 5.8 | 15 | 28 |
| Kill and pause, after, two runs | 9.8, 9.7 | 21.6, 21.5 | 38, 61 |

The healthy cluster hedged 45 of 17,925 accepts, and none of 21,313 puts and 83,385 probes. A hedge budget was therefore not built.
The first counter of hedges counted late requests, and showed 9% of the puts. It also counted those for which no duplicate is sent.

## What remains

- **The second after a pause or a cut.** Suspicion takes 150 ms or more. If the node coordinates a listing shard, all writes to that
  shard wait 180 to 300 ms, and its listings 350 ms. With one shard that is over 1% of a run of 20 s. Answering the writes earlier would let a listing miss them. A shorter
  suspicion delay needs measurements on a large, overloaded cluster, where false suspicions cause takeovers.
- **The lossy node's own gateway** serves 7% of the requests, and all of its messages can be lost. One retransmission takes longer
  than a healthy GET at its p99, so no choice of devices reaches 1.5 times that.
- A hung disk still answers most probes from memory, so it is not marked slow, and the others pay the hedge delay. Refusing all probes there would
  cost a vote that reads may need.
- A write whose coordinator waits for a read from a hung disk waits for its timeout of 10 s. A disk with slow reads keeps its coordinators.
