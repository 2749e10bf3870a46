# Large objects

Single runs of 3 to 12 s of `benchmarks/run.sh`, on a quiet 32-vCPU guest unless marked as loaded. `dd` wrote 1,546 and 1,672 MiB/s.

## Writes

| Case | MiB/s | Disk bytes, against `dd` | CPU per 8 MiB |
|---|---|---|---|
| Cold PUT, 32 connections, no warm-up | 771 | 69% | 87 ms |
| Cold PUT, 64 connections, after 4 s | 1,306 | 127% | 58 ms |
| Hot PUT, 32 connections, no warm-up, two runs | 353, 671 | 63%, 130% | 103, 90 ms |
| Cold multipart, 64 connections, 4 s | 747 | 72% | 57 ms |
| Cold multipart, 8 s | 694 | 65% | 59 ms |
| Hot multipart, 8 s | 228 | 43% | 85 ms |

The runs vary widely, and `dd` with 4 jobs is evidently not the disk's limit. The slower hot run and the multipart runs had
operations of 3 to 17 s, whose cause was not found. One suspect is that devices were marked as slow while the mean latency
still lagged the load, which duplicates transfers. Large transfers now mark none; the effect is not measured. In a profile, system calls are 36%, TLS between nodes 21%, MD5 14% and
copying 13%. MD5 already runs beside the I/O. An aligned replica is now written without a copy; that was not measured alone.

## Reads

System calls are 48% of a GET, TLS between nodes 28%, copying 9% and checksums 4%.

| Hot 8 MiB GET | ops/s | p99 ms | CPU ms |
|---|---|---|---|
| 14 nodes, spans of 4 MiB | 724 | 117 | 24.0 |
| 14 nodes, spans of 1 MiB, the choice | 845 | 73 | 25.2 |
| 5 nodes, where 60% of the reads are local | 1,019 | 75 | 20.8 |

**Wrong guesses.** Shorter spans were meant to save CPU by staying in the processor's cache. They saved none, but the transfer
overlaps better and holds a quarter of the memory. Joining four blocks for each socket write cost 19.3 ms against 17.8 ms
(loaded, twice each), and was dropped. Reading ahead across parts has a test but no measurement.
