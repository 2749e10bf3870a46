# Measuring faults, overload and repair

Three runs of each case at `c048b9f`, in the order of the columns. No run was dropped. [performance.md](../../docs/performance.md) has later figures.

## Faults

An idle 32-vCPU guest, whose CPUs waited 0.4 to 7.6 s for the host in each sequence of 94 to 99 s. Its disk slows to the write rate of this load after 12 GiB,
so the data was in tmpfs, where a sync costs nothing and the peak is higher. The loop device of the disk cases was in tmpfs too.

```sh
export TMPDIR=/dev/shm PEAK_WARMUP=15 DURATION=5 FAULT_DURATION=14
benchmarks/run.sh slow-disk+hung-disk+kill-and-pause packet-loss+inbound-cut+outbound-cut
```

Cells are p50/p99/p99.9 in ms; the p99 of the no-op probe; CPU in µs per operation. No run had an error through a live gateway or an unsent request.

| Case | 1 | 2 | 3 |
|---|---|---|---|
| Healthy, ops/s | 46,230 | 47,889 | 46,731 |
| Healthy | 14.8/71.7/105.5; 9.4; 467 | 12.6/84.5/106; 4.8; 450 | 13.9/90.1/129; 9.8; 462 |
| `slow-disk` | 14.1/63.5/87.6; 5.8; 471 | 13.9/75.3/119.3; 10.6; 456 | 12.1/63.2/84; 4.4; 458 |
| `hung-disk` | 16.8/110.6/172; 12.6; 469 | 13.9/71.2/106.5; 9.7; 449 | 11.4/55.6/77.8; 5.7; 457 |
| `kill-and-pause` | 42/297/403.5; 17.3; 489 | 29.1/151.6/189.4; 14.9; 461 | 19.5/120.3/175.1; 10.2; 466 |
| Healthy, second cluster, ops/s | 44,818 | 47,930 | 49,871 |
| Healthy | 13.1/81.4/101.9; 12.4; 466 | 12.9/75.3/123.4; 11.8; 460 | 12.7/89.6/112.1; 8.8; 434 |
| `packet-loss` | 14.6/86/139.3; 6.6; 478 | 16.4/72.2/108.5; 7.6; 451 | 14.7/74.8/113.2; 9.8; 435 |
| `inbound-cut` | 14.4/88.6/119.8; 12.7; 486 | 14.6/97.8/135.2; 12.8; 455 | 14.7/93.2/120.8; 9.8; 440 |
| `outbound-cut` | 21.5/153.6/261.1; 12.7; 498 | 21/127.5/806.9; 11.3; 466 | 20.7/119.8/182.3; 14.3; 452 |

Ratios below 1 show that the healthy p99 of 5 s is a noisy and probably high reference, which favours the ratios. The peak ends before checkpoints begin,
so the offered load may exceed 70% of the sustained peak. Each fault follows the previous one after about 4 s. Nothing was profiled.

## Repair and multipart uploads

Another such guest, on its disk, at a raised priority. A test suite ran beside the first round. The disk became faster from round to round.
`repair-large-hot` had `KEYS=480` and `repair-large-cold` `KEYS=960`; the other cases had their defaults. The repairs are too short to amortize their fixed costs.

The roofline ran directly after each large repair, on the stopped cluster's blob files. It is a separate program of 32 threads that read 1 (hot) or 8 (cold)
random files and write one, with `O_DIRECT` and `fsync`, until they have written the lost bytes. Disk and core figures cover the whole machine.

| Case | Figure | 1 | 2 | 3 |
|---|---|---|---|---|
| `repair-large-hot` | MiB; s; MiB/s; roofline | 843; 3.2; 263; 1,205 | 758; 2.7; 281; 1,130 | 919; 2.5; 368; 1,841 |
| | MiB read; written; s busy; cores | 855; 1,322; 2.8; 14.3 | 704; 718; 1.2; 5.7 | 840; 856; 1.0; 3.6 |
| `repair-large-cold` | MiB; s; MiB/s; roofline | 903; 5.5; 164; 246 | 882; 4.7; 188; 291 | 891; 3.5; 255; 446 |
| | MiB read; written; s busy; cores | 6,801; 1,192; 5.6; 15.2 | 6,354; 895; 4.1; 10.9 | 6,459; 894; 2.9; 8.3 |
| `repair-small-hot` | s; copies/s; PUTs/s; cores | 2.5; 86,699; 36,476; 20.2 | 2.4; 94,033; 53,119; 15.4 | 2.3; 98,456; 51,599; 13.7 |
| `repair-small-cold` | The same | 4.3; 67,325; 19,318; 19.6 | 3.1; 89,526; 26,953; 18.8 | 3.0; 92,397; 27,372; 18.1 |
| `disk` | MiB/s before; after | 1,260; 987 | 1,546; 1,321 | 2,048; 2,214 |
| `multipart-hot` | MiB/s; stored against `dd` | 555; 148% | 553; 116% | 816; 115% |
| `multipart-cold` | The same | 922; 123% | 1,045; 109% | 1,456; 102% |

## Overload

The same guest, with `DURATION=5`, and for `overload` also `PEAK_WARMUP=3 KEYS=20000`. Latencies are p99 in ms. No request was unsent.

| Case | Figure | 1 | 2 | 3 |
|---|---|---|---|---|
| `overload` | Peak ops/s; goodput | 42,656; 76% | 42,287; 45% | 33,320; 47% |
| | Refusals; start delay | 41.5; 1.1 | 594; 524 | 504; 389 |
| | Quiet tenant; alone; no-op probe | 102; 3.8; 26 | 150; 3.9; 21 | 172; 5.6; 50 |
| `overload-large` | MiB/s | 2,766 | 2,041 | 2,278 |
| | Quiet tenant; alone; no-op probe | 89; 72; 14 | 108; 4.4; 8 | 105; 4.9; 5 |

Runs 2 and 3 of `overload` measure mostly the generator's delay. The quiet tenant's 72 ms alone in run 1 of `overload-large` is unexplained.
