# Health, power loss and the upgrade on separate machines

The fixes to health and the new device log were tested in simulation and on one machine. These runs check them on 14 virtual machines of 4 cores,
with 3 controllers and one generator on machines of their own. The load is `archive`, with 50,000 keys of 4 to 64 KiB, 30% of them cold. One run each.

| Run | Build | Load | Result |
|---|---|---|---|
| 7 of 14 daemons paused for good; three disks replaced by the runbook, each after `status --wait` | `34c4ce8` | 3,000 ops/s; 411,489 operations | `ok` 33 s after each replacement. No wrong answer, and no error through a live endpoint. |
| All nodes and controllers of `20e8039` lose power under load, and start as the new build | `2f2076d` | 4,000 ops/s | `ok` within 15 s of the start |
| All nodes and controllers of the new build lose power under load | `2f2076d` | 6,000 ops/s | `ok` within 15 s of the start. No device reported lost data. |

After each run the generator read all 50,000 keys back and found the expected write, and `verify` found no degraded or lost object.

These machines keep direct writes through a power loss and never tear a block. So the runs test the replay of the log into segments and index,
and not torn log records, which the storage tests cover.

## CPU at the archive's rate, one node per machine

6,720 ops/s, a new cluster for each run, 15 s after 35 s of load, alternating. CPU is the mean of the 14 node processes; single machines differ by up to a factor of 2.

| Build | µs per operation | p99 of cold PUT, ms |
|---|---|---|
| `20e8039` | 1,792; 1,718; 1,772 | 58.6; 56.8; 55.8 |
| `2f2076d` | 1,057; 992; 963 | 50.4; 50.9; 49.9 |

The medians give 0.56 at a p99 of 50.4 ms, against a target of 0.55 at 50 ms. The new build defers checkpoints and garbage collection beyond such a short run,
which favours it. Cold PUT still sets the p99: its median is 28 ms on both builds, because it has the same sequential hops.
