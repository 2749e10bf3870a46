# Cluster version 4 with encryption costs about 6% at the archive's rate

Three alternating runs on an otherwise idle machine with 32 vCPUs, with the commands of [performance.md](../../docs/performance.md#method).
The new builds encrypt and `3f63cf64` does not. No run had `--no-encryption`, so the share of encryption is unknown.

| Case | Figure | `3f63cf64` | `19fb2897` | Ratio of the medians |
|---|---|---|---|---|
| `archive-rate` | CPU µs per operation | 903; 768; 777 | 765; 857; 821 | 1.06 |
| | p99 ms | 26.9; 17.4; 17.3 | 18.0; 20.5; 20.7 | 1.18 |
| `dead-node`, healthy | ops/s | 23,796; 25,514; 25,012 | 26,417; 24,343; 31,503 | 1.06 |
| | CPU µs | 474; 426; 400 | 438; 430; 418 | 1.01 |
| | p99 ms | 62; 70; 87 | 72; 183; 39 | 1.02 |
| `dead-node`, repair | ops/s | 18,366; 21,382; 20,155 | 23,122; 22,647; 28,703 | 1.15 |
| | CPU µs | 621; 539; 568 | 601; 488; 511 | 0.90 |
| | p99 ms | 90; 78; 4,112 | 4,112; 72; 41 | 0.80 |

| Case | Figure | `3f63cf64` | `fb9ab9d5` | Ratio of the medians |
|---|---|---|---|---|
| `get-large-cold` | MiB/s | 6,548; 6,590; 6,381 | 6,467; 6,135; 6,011 | 0.94 |
| `put-large-cold` | MiB/s | 1,422; 1,088; 1,097 | 1,193; 1,072; 1,001 | 0.98 |

The host delayed the first run of the mix with `3f63cf64`. The two builds' ranges of CPU time for the mix overlap. Each build stalled for 4 s in one repair.

**Wrong guess.** From the speed of AES-GCM, large GETs were expected to lose 20%. Cold ones lose 6%, because they already cost 30 ms of CPU each.
Cached hot ones, to which that estimate applied, were not measured.
