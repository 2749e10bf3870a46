# A large listing backlog converged after more than 60 s

- **Found by** a model tester, in one of three runs: 720,000 random names of 1,000 bytes were written while the three primaries of the root shard were dead.
  With a load average above 100 on 32 cores, it repeated in every run that reached its listings, with and without the split by size.
- **Cause.** Each node could hold 131,072 changes for one shard, whatever their size and the speed of that shard. Its compactions rewrite the whole shard, and
  a split can time out while the backlog arrives.
- **Slow recovery.** A backlog also holds back checkpoints, and [the search for forgotten writes](../protocol/recent-disk-image.md) reads one local record for each change since the last one.
  With 500,000 names on a busy machine, the restarted nodes became ready after 35 to 74 s in two runs, against 4 to 17 s in two runs of the previous release,
  and 10 to 20 s in one run without that search. It stays, because it prevents a loss of data.
- **Failed attempts.** Splitting at 24 MiB did not suffice. Sending the backlog in batches of 64 KiB while a shard is congested or splits kept its memtable
  below the limit, but under half of the keys were listed after a minute, and the simulation was slower. It was reverted.
- **Fix.** The writes that are answered while a shard has failed may total 32 MiB, divided equally among the nodes. That is half of a memtable,
  so the shard accepts them without a compaction or a split.
- **Result.** On 12 real nodes, 22,364 such PUTs succeeded and the rest were refused. The first listing after the restart had the final count of its sample,
  and the backlog was empty after 6 s.
- **Cost.** Writes to the range of a shard without a quorum, deletes included, get `SlowDown` after at most about 150,000 short names, instead of 131,072 for each node.
  Removals by daemons are not refused.
- **Test.** `TestLargeBacklogConvergesWithinOneMinute` models busy disks with 500 ms for each index write. Its writer now passes the admission check of a coordinator.
