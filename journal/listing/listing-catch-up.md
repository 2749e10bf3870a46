# Listings after crashes under a saturating write load

**Problem.** The simulation met P5, but real processes did not. The trial: 5 nodes, sequential PUTs into one bucket as fast as they go for 70 s (0.7 to 1.2 million objects),
one node paused and two killed for 10 s each, and then the time until a full listing is exact. Nothing was ever lost, but it took 107 s, and over 136 s in an earlier build.
Each figure is one run. The local and the remote series differ in hardware, so only figures within a series compare.

| Cumulative change | One shared 32-core machine | 5 machines of 8 cores |
|---|---|---|
| None | | 107 s |
| A coordinator's next ballot inherits its merge, so a voter's restart feeds and proposes nothing again | 119 s | |
| `ListChanges` skips index keys | | 65 s |
| A checkpoint after 256 changes, not 32,768, and 12 partitions at a time, not 4 | | 34 s |
| Recovered changes are sent in name order, and a shard commits 8 batches of 256 at a time | 110 s (without the two rows above) | 9 s |

**Cause.** The work of a catch-up follows the changes since the last checkpoint, and checkpoints did not happen. The daemon paged through a busy shard's own
changes 1,024 at a time, never caught up with the writer, and so never reached its other partitions. A counter showed it: 0 checkpoints after 250,000 PUTs.

**Wrong guesses.**

- Repeated merges looked like the cause, because restarts caused millions of re-proposals. Inheriting the merge is right, but by itself gained nothing here.
- Index lookups were 36% of the profile, so the block cache went from 32 to 96 MiB. The time did not change and nodes reached 1.3 GiB. It was reverted.

The backlog drained at a steady 2,500 changes per second per node, which is one batch per 400 ms poll of a congested shard. A stream with recovered changes now
polls every 25 ms. That change was not timed by itself.
