# The cost of a repaired copy

All figures are single runs of 14 local nodes in tmpfs, on a 32-vCPU guest that other jobs loaded (load average 40 to 900). Call counts
are reliable, CPU times vary by about a third, and latencies say little. Other changes landed between the runs.

## The problem

One node is killed and removed. With 100,000 keys, 30% cold, under saturating load, its 48,000 copies cost 1,389 moves. The daemons
inspected 127,000 objects and used 20 s of CPU. On an idle cluster, 205,000 small cold copies cost 2,047,000 calls and 550 µs each.

| Cause | How it showed |
|---|---|
| Each cold copy was 8 reads and a put | 1,714,000 `blob.read` |
| Each read looked up its key, and filled the value cache | 27% of the nodes' CPU after the calls were batched |
| An object was inspected by the sample after the failure, by retries after 2, 4, 8 and 16 s, by a retry at the start of its move, by the move and by its verification | 449,000 inspections by daemons for 200,000 objects |
| A move that replaces only a handoff was scanned twice | 2 of 5 hot moves |
| A move's put counts as misplaced until the commit, so its target later read the records of all of its copies. So did a primary that held one fragment of another position | Found by reading; 21 keys instead of 1 in the test |

## Changes

| Step | Calls for each small cold copy | Other effect |
|---|---|---|
| Before | 10.0 | 29,800 copies/s, 2.2 times the PUT rate; daemons 155 µs for each copy |
| Batched reads and puts | 0.65 | Daemons 107 µs. The nodes' CPU did not fall in that run: lookups had taken the place of calls |
| No scan for handoff moves; retries wait 30 s for a move or a down primary | 0.47 | Inspections under load fall from 135,000 to 62,000. Daemons 65 µs |
| Moves finish during the daemon's pass while idle | not measured alone | |
| The daemon's pass asks 2 devices instead of 13; one index scan for a batch; narrower surplus passes | 0.48 | 51,800 copies/s, 3.4 times the PUT rate (5.0 times between 10% and 90% of the copies). Daemons 48 µs, nodes 247 µs |

Small hot objects reach 65,000 copies/s, 1.9 times the PUT rate, in a run of 3.3 s; 3.3 times between 10% and 90%. A copy costs 190 µs and a PUT 529 µs.
No function has over a tenth of that profile.

| Under load, alternating | After | Before | After |
|---|---|---|---|
| Time to full redundancy | 12.3 s | 17.4 s | 13.0 s |
| CPU of the daemons | 9.7 s | 20.3 s | 9.9 s |
| `blob.read` and `blob.read_copies`, with those of clients | 19,000 | 397,000 | 20,000 |
| `blob.inventory` | 28,000 | 52,000 | 29,000 |
| Worst p99 against the healthy one | 1.2 | 2.3 | 1.9 |
| Operations per core against the healthy cluster | 0.75 | 0.73 | 0.67 |

The last row did not improve, because a healthy operation fell from 719 to 470 µs meanwhile. The healthy runs had 3 s of warm-up, and so no checkpoints.

## Drains

A drain read all copies of each blob and the device's own, and the removal of surplus copies read the replacements again: 6 times the hot bytes, and
13 times the cold ones. Switching a device off can only lose what its copy adds. A fragment adds nothing once the same fragment has been read elsewhere, so
the other 11 need no read. For a replica, all 3 are still read, as before a surplus removal. A leaving device now keeps its surplus copies.

Between the last move and the report, all nodes then read 1,297 MiB for 388 MiB of fragments, and 2,029 MiB for 376 MiB of replicas. By arithmetic, 896 MiB
of each are the first reads of the audit, which leaves 1.0 and 3.0 times. The code before read 5,903 and 4,090 MiB, with an unpaced audit.

Twice the hot bytes would need one replica to go unread, or an earlier read to count. Both are weaker checks, and were rejected.

## Pace

The limit of 128 MiB/s was too high for one hard disk and too low for 24. Large transfers are now spaced by their own duration, as steps are, and
each device's scheduler orders the I/O. A first design had a quarter of a transfer for each step and node. By arithmetic that gives a node
with 24 hard disks 12 MiB/s, so the count follows the number of devices. This has not been measured on slow disks.

A batched read first had a timeout of 2 s and then fell back to single reads. Those have the priority of clients, so a busy disk would
have lost the protection of its scheduler. A device now answers after 1 s with what it has read, and the daemon asks for the rest.

**A mistake.** The daemon's cheap pass first ignored the handoffs. After `repair-after` they hold the missing fragments, so the usual removal of a
dead node would have rebuilt each from 8 reads instead of copying it.

## Large objects on an idle cluster

6 nodes on one shared virtual disk lose about 1,400 MiB of 8 MiB replicas. The reference is 16 threads that copy as many of the same files with `O_DIRECT` and `fsync`.

| Code | Partitions | Whole repair | From 10% to 90% of the copies | Reference |
|---|---|---|---|---|
| Before | 1,024 | 439 MiB/s | 753 | 643 |
| Repair always behind the device's scheduler | 1,024 | 364 | 492 | 892 |
| Before | 64 | 397 | 729 | 570 |
| No scheduler on an idle node | 64 | 535, 515 | 828, 796 | 569, 563 |

The second row looked like a regression. The scheduler counts the commits of a move's elections and of the node's own bookkeeping as clients, so
a repair would throttle itself once it slowed the disk; that cause was found by reading, and not isolated. A node without clients now bypasses the scheduler.

The reference varied too much to be a roofline. Against its best value, the repair reaches 59%, and 91% in its middle. The runs last 3 s, of which
about 1.2 s are the first and the last epoch.

## Not done

- Letting the node copy during its verification would save the daemon's scan and one transfer, but would move the bulk work into the process that serves clients.
- A move costs two elections and about 60 calls of the register, now most of the calls of a repair. The merge after an election could reuse the promises
  instead of a status round, which would save a fifth of them and under 1% of the CPU.
- The ring could promote the handoff that already holds the copies.
