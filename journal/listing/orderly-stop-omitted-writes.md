# An orderly stop omitted acknowledged writes from listings

- **Found by** a model tester, with 1,500 busy buckets on 5 nodes, and with SIGTERM to all nodes at once.
- **Symptom.** Pages lacked up to 250 acknowledged keys until the Feeders had sent them again.
- **Causes.** `Drain` worked on 64 sessions at a time, slept 1 s in each that had a hint, and returned after 2 s. And when all nodes stopped, a Feeder found no
  coordinator, counted the shard as failed, and answered its writes with 200.
- **Fix.** A session waits only until its newest hint is 1 s old. `Drain` continues while sessions finish. After the node has resigned, `FinishDrain` makes the next
  coordinators commit the rest, and the node keeps voting for up to 2 s while its Feeder holds changes. A stopping Feeder fails a write that no shard has.
- **Rejected.** Resigning after a fixed 2 s keeps the bound on the wait of writes, but leaves no coordinator for the remaining shards when all nodes stop.
- **Cost.** If the commits take over 1 s, writes to the node's shards wait longer than the earlier bound of 2 s, and get 503 after 6 s. A stop without a quorum takes
  up to 9 s, so a local cluster now waits 12 s before SIGKILL.
- **Later.** If the other voters of a shard exit first, it cannot commit. [The first pages then wait](first-pages-after-outage.md).
- **Tests.** `TestDrainCommitsEverySession`, `TestStopFlushesSessionsThatDrainCouldNotCommit`, `TestStoppingFeederAcknowledgesNoUnlistedWrite`.
