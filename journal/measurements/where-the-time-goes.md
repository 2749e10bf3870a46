# Where the time goes: 240 nodes on one host

**Question.** What limits the archive's mix and a repair? A model measured `18bc2cd7` three times, and changed nothing for speed.

**This is not the full size.** 240 nodes and their daemons shared one otherwise idle virtual machine with 32 cores and one disk, so a node had 0.13 cores.
They held 100,000 Zipf keys of 4 to 64 KiB, 30% of them cold, in 4,096 partitions. No separate machines were used; [an earlier release](240-full-nodes.md) ran on 240, with 1.2 billion objects.

Each cell has the three runs in order. No answer was wrong, and every key was verified after each run.

| | The mix in a closed loop, 960 connections, 25 s | The mix at 8,000 ops/s, 25 s | Repair of two destroyed nodes under that load |
|---|---|---|---|
| Result | 9,844; 7,935; 5,319 ops/s | 7,975; 7,954; 7,964 ops/s | 699 partitions and about 4,900 copies in 12.5; 13.5; 12.6 s |
| Limit | 29,000 ops/s | The same | 0.3 s |
| Typical request, ms | 64; 75; 93 | 34; 58; 557 | 1,245; 2,146; 1,098 |
| Slowest 1%, ms | 537; 717; 1,360 | 272; 424; 1,196 | 2,851; 4,489; 4,751 |
| Requests with 503 | 0; 27; 1 | 0; 0; 0 | 0; 0; 1 |
| Half of the daemons had finished by, s | | | 4.8; 5.7; 4.8 |
| 90% of them | | | 4.8; 9.3; 8.4 |
| The last one | | | 12.5; 13.5; 12.6 |
| Computing: user time, % of the cores | 48; 47; 35 | 46; 45; 43 | 49; 45; 49 |
| Kernel, for sockets and files | 26; 25; 21 | 27; 26; 24 | 26; 24; 25 |
| Sending: soft interrupts | 7; 7; 5 | 6; 6; 6 | 6; 6; 6 |
| Idle, with or without pending I/O | 17; 16; 32 | 20; 18; 16 | 15; 13; 13 |
| Taken by the hypervisor | 2; 6; 7 | 1; 5; 10 | 3; 11; 6 |
| Threads of nodes that wait for a core, for each one that runs | 13; 14; 12 | 10; 11; 13 | 14; 18; 17 |
| Share of the time in which a node writes its log, % | 32; 34; 28 | 19; 26; 37 | Not measured |
| The disk has a request, % | 96; 96; 85 | 96; 96; 97 | 95; 97; 96 |
| Disk writes, MB/s | 343; 276; 181 | 343; 319; 292 | 304; 254; 275 |
| Calls of the median node; the busiest, in thousands | 6, 32; 5, 36; 5, 23 | 4, 30; 4, 36; 4, 23 | Not measured |

## Method

- **The limit** is that of the disk, which [sustains](../../docs/performance.md#method) at least 310 MiB/s. An operation of the mix must store 11.3 kB on average:
  the bytes of its PUTs, three times if hot and 1.5 times if cold. The repair must store at most 4,900 copies of 21 kB.
- The shares of the cores are from `/proc/stat`, the waits from each thread's `schedstat`, the disk from `/proc/diskstats`, and the calls and log writes from the nodes' metrics.
  Those of the repair end with the sample in which 90% had finished.
- A daemon has finished at the first sample with its final count of repaired copies. About 212 had any. Samples were 3 to 4 s apart, so these times are upper bounds.
- The requests at a fixed rate count from their scheduled start.

## Why the last ones were last

- **Requests wait for a core.** Even `GET /-/live`, which does no work, had a p99 of 82 to 163 ms. A log write took only 4 to 10 ms on average.
- **The busiest keys have the errors.** The logged examples of the closed loop were PUTs to the first Zipf key of either bucket. In the third run, the last requests ended 8 s after the load,
  which is the [wait of an overtaken write](../../docs/http.md#order-of-arrival). That run's other figures include those seconds. Its rate does not.
- **Late daemons had more work.** Those that finished between 5 and 9 s repaired a median of 31 to 36 copies, and those between 2 and 5 s 18 to 22.
  The last 2 to 15 had no more than that. What they waited for was not measured.

## What stands in the way

The mix is 3 to 5.5 times from the limit, and the repair 40 times. The servers spend 2.6 to 4.9 ms of processor time on an operation here, against 0.4 ms [on 14 nodes](../../docs/performance.md#figures).
They use 11 to 14 cores in the 8 s after the preload, without any client. The disk takes three to four times the bytes that the objects need, in about 10 kB for each write.
The likely cause of both is that a node with 40 operations a second has nothing to batch. This host therefore shows the fixed costs of a node, and not the limits of 240 machines.
