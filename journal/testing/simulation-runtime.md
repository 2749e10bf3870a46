# How protocol code runs in the simulation

**Problem.** The register protocol, the listing feed, repair and removals must run under a seeded scheduler, and the code under test must be the production code.

| Option | For | Against |
|---|---|---|
| Pure state machines (message in, messages out), as etcd raft does | No scheduler; every state is explicit. | Install, checkpoint, recovery and a retried write are each 5 to 10 sequential steps with paging. As callbacks they are several times longer, and the order of steps, which is the safety argument, is no longer visible. Production also needs an event loop per shard, which adds a hand-off to every request. |
| Goroutines under `testing/synctest` | Ordinary Go. | No replay: goroutine, `select` and timer order vary. One clock for all nodes. |
| Sequential code on a small runtime interface, with coroutines (`iter.Pull`) in the simulation | Reads like the protocol. Replays exactly. Production uses plain goroutines. | The code must avoid `go`, channels, `time` and map order. Preemption between blocking points is not explored. |

**Choice.** The third (`internal/sched`, `internal/sim`). Decisions that fit in one step (read rules, the object machine, the controller's state)
are still pure functions. The race detector and real processes cover preemption. `TestSimulationReplaysExactly` catches code that breaks the rules.

**Cost.** About 2 µs of CPU per event with all messages encoded and decoded. The first register simulation took 55 ms per seed (29,000 events).

**What its first 6,000 seeds found.**

- A pre-vote waited up to 2 s for dead voters while it held the partition's election slot. Clients' elections then starved the recovery that would have
  produced a quorum (seeds 33, 189). The pre-vote now fails as soon as no active quorum is possible. A shortcut that skipped the pre-vote for the first ballot had the same fault and was removed.
- A device that lost its disk, later joined a partition and then crashed counted as "not intact" there, so a power loss with two other voters down blocked the partition (seeds 863, 1718).
  The first design wrote a mark when a device joined a list, which a crash could precede. Now the device writes, once per loss, the list of partitions that the loss affects.
