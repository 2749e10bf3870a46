# Rebuilds on hard disks

Figures are single runs of `benchmarks/harddisk.sh` on 32 cores with a load average of 30 to 150.

## One cold partition

Under the mix it was rebuilt at 7 MB/s. Roofline: a disk moves 4 MiB in 28 ms, or 150 MB per busy second. Clients use a quarter of the time,
and repair may take half of the rest: 56 MB/s. With reads of 1 MiB the same bound is 32 MB/s. Runs of 8 MiB would make a client wait for 49 ms.

| `rebuild-partition`, cumulative | MB/s | Repair's read seeks per MiB, less an estimate for the load | Clients' p99, ms |
|---|---|---|---|
| A minimal share of 1/4 alone | 7 | Not separated | 48 |
| Containers, the log on flash, four extents in a round, and one read for adjacent copies | 25 | 6.5 | 83 |
| That read with `O_DIRECT` | 32 | 2 | 48 |
| The clients' wait behind repair no longer counts as their use of the disk | 39 | 2 | 47 |
| The same at 20 operations per second per disk | 46 | 3 | 40 |

**Wrong guess:** that one system call is one disk access. Through the page cache the run took three times the seeks.
One further run at 20 operations per second gave 23 MB/s with 14 seeks per MiB, which is the cost of one file for each fragment. Its cause is unknown.

At 240 x 24 a partition has 93 GB on each disk. A daemon has at most 4 cold partitions of a dead disk, and 28 of a dead node. At 39 MB/s a node takes 19 hours even if
each daemon rebuilds one partition at a time. A disk takes 40 minutes if the 4 run at once, as memory and pace permit, and 2.6 hours otherwise.
Neither that concurrency nor the rate of a hot partition was measured.

## A dead node

With the priority in every read the clients were safe, but repair overloaded itself. A batched read that waited for over 5 s became up to 256
single reads in the same queue, and then every other one timed out.

| `rebuild`, 80% cold, 20 s | `blob.read` | `blob.put_copies` | Clients' p99; no-op p99, ms |
|---|---|---|---|
| 24 batched reads for each device | 64,548 | 21 | 510; 61 |
| 8, single reads bounded too, and a slow source still supplies its plain copy | 6,702 | 215 | 78; 10 |

Two later runs had a p99 of 47 ms at 30% cold and 40 ms at 80%, without errors. The second of the kill itself had 55 to 160 ms.

Small copies are not read in physical order across pages. A partition's 7,000 lie about 1.4 MB apart on a full disk, which costs as much to pass as a seek.

## Small copies on flash

The pace is unchanged. In `repair-under-load`, reads of copies and inventories took 16% of the nodes' processor time, and the nodes a quarter of a core, so the pauses
of the pacer probably set the duration. Two runs took 10 and 36 s at 11 and 4 times the healthy p99, while the no-op p99 rose 9 and 2 times. No pace can be chosen from such runs.
