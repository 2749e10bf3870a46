# One seek for a small cold GET

## Problem

With empty caches, a small cold GET read 8 or 9 fragments. The roofline of the 90:25 mix is 0.78 seeks, or 5.5 busy ms, per operation.

## Options

Only the last was built. The others are calculated for 1.2 billion objects of 22 KB on 240 nodes.

| Option | Space | Seeks per cold GET |
|---|---|---|
| Small blobs in a bounded share of the flash | 50 to 130 GB per node for the fragments, at 30% to 80% cold | 0 inside the share, 8 outside. At 80% cold, 8 ms per operation need 80% of the fragments on flash |
| A plain copy as a 13th blob | 2.5 times the size | 1. Every removal, survey and move must learn of it |
| Two plain copies | 3.5 times, more than a hot object | 1, also with one node down |
| **A plain copy after fragment 0, under its key** (01f51f4e) | 2.5 times instead of 1.5: 8 to 21 TB of 92 PB | 1, and 8 while that device is down |

The removal rules are unchanged. Repair reads the plain copy once instead of 8 fragments. An earlier object gains its plain copy at its first GET.

## Measurements

`benchmarks/harddisk.sh mix`, uniform keys, 80% cold, 40 operations per second per disk. Single runs of 12 or 15 s on a busy machine, with 60,000 or 80,000 keys.

| Step | Read seeks | Busy ms | p99, ms |
|---|---|---|---|
| Stored plain copies, and the log on flash | 3.54 | 25.2 | 5,603 |
| The probes wait for the holder at any hit rate (8aa2542b) | 0.92 | 6.7 | 196 |
| For its first 64 rounds, a gateway gives the holder 80 ms | 0.74 | 5.5 | 38 |

- The very first run showed 3.8 ms, and was wrong: the replay of the log had filled the page cache. The benchmark now evicts the segments.
- Only the holder's probe seeks, so it was always the last, and hedges replaced it. No hit was then recorded, and the gateway stayed in the mode that permits this.
- The remaining tail lay wholly in the first two seconds, while the hedge delay rose from 10 ms. The audit was suspected, and made no difference.

| Final: busy ms (p99, ms) | 40 per second | 80 per second | Peak per second |
|---|---|---|---|
| 30% cold, uniform | 5.6 (36) | 5.4 (39) | 150 |
| 80% cold, uniform | 5.5 (38) | 5.3 (52) | 150 |
| 30% cold, Zipf | 3.1 (20) | 2.7 (27) | |
| 80% cold, Zipf | 2.9 (18) | 2.5 (27) | |

About 5% to 10% of the uniform reads repeat a key and hit a cache. With one of 14 nodes down, before the last step, the mix cost 7.5 ms at 30% cold and 9.0 ms at 80%,
with a p99 of 119 and 283 ms. With 240 nodes, that node adds a calculated 0.13 ms.
