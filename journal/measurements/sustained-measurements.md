# Measuring sustained rates

**Problem.** The published figures mixed four series, mostly of 3 to 5 s on 10,000 keys. Such runs end before checkpoints and garbage collection begin.

**Choice.** Three rounds, each load of a mix measured for 10 s after 35 s, at connection counts fixed beforehand. No run was repeated or dropped.
[first-release-figures.md](first-release-figures.md) has the commands and the medians.

## Calibration

Single runs at `f49fe6d`, to find a connection count with a p99 under 50 ms.

| Case | Connections: ops/s, p99 ms | Chosen |
|---|---|---|
| `hot-mix` | 768: 88,835, 38; 1,024: 88,692, 47 | 768 |
| `archive` | 128: 21,782, 38; 192: 27,076, 40; 256: 29,764, 50 | 192 and 256 |
| `cold-mix` | 96: 11,105, 39; 192: 16,609, 48; 256: 16,597, 73 | 192 |
| `dead-node` | 128: 16,903, 52 (healthy 19,877, 39); 192 with `--max-threads=3`: 22,201, 83 | 104 |

## The rounds

| Case | 1 | 2 | 3 |
|---|---|---|---|
| `hot-mix`: ops/s, p99 ms | 93,069, 36.9 | 91,082, 37.1 | 92,038, 37.4 |
| `3dc792b` at 768; Ceph; SeaweedFS | 44,316; 5,376; 11,320 | 48,153; 4,989; 9,206 | 46,679; 5,252; 9,502 |
| `archive` at 192 | 28,996, 39.4 | 30,447, 37.6 | 29,590, 38.4 |
| At 256 | 31,838, 52.0 | 32,088, 50.2 | 31,520, 47.9 |
| `3dc792b` at 192; Ceph; SeaweedFS | 22,699; 4,273; 10,665 | 21,316; 4,647; 8,996 | 21,549; 5,143; 8,589 |
| `archive-large` | 16,247, 133 | 20,344, 134 | 24,190, 46 |
| Ceph; SeaweedFS | 4,702; 11,292 | 4,526; 9,390 | 3,816; 10,605 |
| `cold-mix` | 20,916, 51.2 | 20,649, 44.3 | 21,402, 47.1 |
| `dead-node`: healthy; impaired; ratio per core | 22,123; 18,594; 0.84 | 17,102; 17,102; 0.88 | 21,969; 18,641; 0.85 |
| `dd` before; after, MiB/s | 2,048; 1,707 | 1,905; 1,781 | 1,950; 2,101 |
| Large PUT, hot; cold | 565; 1,074 | 530; 914 | 489; 1,132 |
| Multipart | 489; 642 | 422; 591 | 351; 608 |
| Uniform GET, hot; cold; SeaweedFS | 7,687; 6,913; 7,580 | 7,468; 6,634; 6,929 | 8,059; 7,298; 7,827 |
| `overload`: peak; goodput; quiet p99 | 17,784; 1.21; 184 | 26,248; 0.96; 183 | 28,480; 1.10; 139 |
| p99: healthy; slow disk; rebalance | 56; 35; 41 | 63; 51; 70 | 62; 395; 86 |
| `kill-and-pause`: healthy p99; p99; p99.9 | 79; 154; 262 | 51; 76; 106 | 45; 83; 144 |
| Large repair, MiB/s: hot; cold; `dd` | 463; 164; 2,214 | 453; 158; 2,048 | 540; 166; 1,905 |
| Small repair over the PUT rate: hot; cold | 1.04; 1.58 | 0.87; 1.71 | 1.17; 1.56 |

## Weaknesses

- In the first round of the overload and open-loop cases, the vCPUs waited for the host for 1.5 cores on average, against 0.04 later.
  That round has the lowest peaks and the worst `kill-and-pause`.
- SeaweedFS waited for 0.15, 0.74 and 0.47 cores, and our mixes for 0.02. So the ratios of the first round, which are the worst, are the fairest.
  An earlier run of a similar mix gave it about 14,000 ops/s; `archive` is 2.1 times that.
- **A mistake.** To save a warm-up, the healthy phase of `slow-disk` and `rebalance` follows the overload. Ratios below 1 suggest that it had not recovered.
  Against the healthy phase of the same round's `kill-and-pause`, the rebalances of rounds 2 and 3 are 1.36x and 1.91x.
- The repairs had half the default key counts, to fit the machine time. Their fixed 1.5 s therefore weighs more.
- The machine time ended in the third round of the other operations, after `head` and `copy`.
