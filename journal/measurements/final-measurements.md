# The final measurements

**Problem.** The second pass over the request path was measured in short runs, mostly on a busy machine.

**Choice.** A sweep chose the connection counts, and three alternating rounds followed with `20e8039` first. Each section ran on a fresh guest.
Both builds got the new generator, because only it reports the p99 of small objects. No run was dropped.
[performance.md](../../docs/performance.md) has the commands and the medians.

Unless stated, a cell is ops/s; p50/p99/p99.9 in ms; server CPU in µs per operation. *Steal* is the time in seconds that the vCPUs waited for the host during a case.

## Connection counts

Single runs of `a4962e4` for 5 s, in this order. The warm-up was 28 s for each `dead-node`, 15 s before the sweep of `archive`, and 10 s before that of `hot-mix`.

| Case | Connections | Result | Steal |
|---|---|---|---|
| `dead-node`, during repair | 128 | 25,765; 12.8/30.1/50.4; 512 | 2 |
| | **176** | 29,417; 15.7/36.4/55.0; 474 | 5 |
| | 224 | 34,614; 17.7/86.0/147.5; 549 | 24 |
| `archive` | 256 | 47,272; 15.9/35.1/46.3; 423 | 54 in all |
| | 384 | 50,987; 20.2/52.5/77.8; 402 | |
| | 512 | 46,223; 26.9/133.1/180.2; 421 | |
| | **320** | 26,286; 63.7/116.2/148.5; 550 | |
| `hot-mix` | **768** | 102,604; 11.3/29.3/41.2; 209 | 21 in all |
| | 1,536 | 103,038; 19.6/53.2/69.6; 213 | |
| | 1,024 | 97,321; 15.2/41.2/55.3; 222 | |

We took the last `archive` run for the disk's slow phase, and chose 320 by interpolation. **That guess did not hold the p99 within 50 ms.** 256 might have; it was not run again.

## `7b90663`

| Case | Build | 1 | 2 | 3 |
|---|---|---|---|---|
| `dead-node`, healthy | `20e8039`, 104 | 19,112; 16.9/31.2/48.9; 962 | 20,893; 15.2/29.3/38.9; 891 | 13,031; 25.2/53.2/64.0; 1,152 |
| | New, 176 | 33,932; 13.4/34.6/54.5; 387 | 32,502; 14.2/31.1/43.5; 409 | 24,517; 29.2/62.7/75.8; 397 |
| During repair | `20e8039` | 14,834; 21.0/53.8/76.8; 1,267 | 17,777; 17.5/39.7/49.7; 1,058 | 11,341; 29.4/63.7/77.3; 1,435 |
| | New | 29,520; 15.8/43.8/64.0; 460 | 27,582; 17.0/37.9/69.1; 513 | 24,927; 20.0/83.5/218.1; 468 |
| Seconds to redundancy | `20e8039`; new | 10.5; 11.6 | 11.6; 12.0 | 11.3; 20.6 |
| Steal | `20e8039`; new | About 95; 3 | 8; 6 | 394; 2 |
| `archive-rate` | `20e8039` | 6,719; 7.6/26.9/34.3; 2,096 | 6,718; 7.1/26.5/35.3; 2,037 | 6,720; 7.5/14.4/17.7; 2,044 |
| | New | 6,719; 6.7/13.6/25.7; 761 | 6,719; 6.5/12.3/17.0; 725 | 6,720; 6.5/10.9/14.2; 734 |
| Steal | `20e8039`; new | 89; 1 | 53; 2 | 116; 1 |
| `hot-mix`, 768 | `20e8039` | 72,474; 20.0/45.6/58.4; 283 | 82,861; 17.3/39.7/50.2; 258 | 75,328; 18.8/44.8/58.1; 277 |
| | New | 104,143; 10.2/27.8/36.1; 215 | 86,103; 21.5/60.2/75.8; 232 | 107,489; 10.2/27.5/36.9; 207 |
| Steal | `20e8039`; new | 40; 4 | 14; 15 | 69; 2 |

Nearly all steal fell on `20e8039`. We do not know whether its many wake-ups cause that on a busy host, or whether it is chance.
Against its best run, which agrees with the [earlier series](second-release-measurements.md), the main ratio was 2.26x. The [repetition](#the-repetition-at-4c43fc6) supersedes that figure.

A write to the disk normally took 0.2 to 0.4 ms. It took 1.2 to 1.5 ms for 35 s of the new build's third `dead-node`, and 1.1 to 1.9 ms in the last 10 s of its second `hot-mix`.

## `c048b9f`

| Case | Build | 1 | 2 | 3 |
|---|---|---|---|---|
| `archive` | `20e8039`, 256 | 24,063; 46.3/92.2/112.6; 790 | 26,094; 42.8/86.0/104.4; 756 | 29,732; 24.7/47.1/66.6; 700 |
| | New, 320 | 50,268; 16.6/40.7/74.8; 417 | 44,756; 17.7/86.5/114.7; 451 | 48,286; 17.5/84.0/104.4; 424 |
| Steal | `20e8039`; new | 83; 45 | 3; 2 | 3; 1 |
| `archive-large`, 192 | `20e8039` | 22,938; 25.0/44.5/55.3; 820 | 22,312; 26.4/54.0/72.2; 860 | 23,357; 25.1/52.0/64.8; 824 |
| | New | 31,318; 16.1/86.5/116.7; 565 | 31,389; 18.3/66.0/111.6; 590 | 29,824; 16.6/106.5/137.2; 567 |
| p99 of its small objects | `20e8039`; new | 43.8; 86.0 | 54.0; 65.5 | 52.0; 106.5 |
| Steal | `20e8039`; new | 39; 1 | 5; 3 | 1; 0 |
| `idle-client`: median hot GET, cold GET, hot PUT, cold PUT; p99 | `20e8039` | 0.639, 0.967, 1.935, 3.807; 5.2 | 0.603, 0.879, 1.855, 3.535; 4.8 | 0.603, 0.815, 1.839, 3.503; 4.4 |
| | New | 0.527, 0.591, 1.455, 3.167; 4.7 | 0.603, 0.683, 1.679, 3.471; 5.2 | 0.463, 0.551, 1.295, 2.879; 4.3 |

`archive-large` ran for only 8 s after 8 s, for lack of time, and so without checkpoints. The first release's sustained p99 of 133 ms is not comparable.

From `/sys/block/vda/stat` during `archive`: MiB/s written and the mean ms of a write, for each 5 s from the start of the cluster. The measurement ends in the last interval.

| Build, round | Intervals |
|---|---|
| `20e8039`, 1 | 434/0.6 813/0.5 365/0.3 397/0.3 314/0.4 262/0.6 295/0.4 319/1.5 296/1.7 309/1.5 275/1.9 |
| 2 | 479/0.7 772/0.5 368/0.2 403/0.3 390/0.2 391/0.2 339/1.0 332/1.6 312/1.9 312/1.6 308/1.4 |
| 3 | 445/0.8 803/0.6 375/0.3 403/0.3 375/0.3 389/0.3 386/0.3 407/0.3 403/0.3 393/0.2 386/0.2 |
| New, 1 | 521/1.2 1398/0.9 1158/0.4 1023/0.7 783/1.3 616/3.0 680/1.7 1127/0.4 1183/0.4 1226/0.4 1060/0.3 |
| 2 | 694/1.3 1332/1.0 1158/0.6 1182/0.6 787/1.6 543/3.6 1102/0.5 1163/0.4 1180/0.4 1174/0.4 769/0.7 |
| 3 | 683/1.3 1385/0.9 1220/0.5 1243/0.6 723/2.4 638/2.9 953/1.0 1213/0.5 1212/0.5 1216/0.5 813/0.7 |

The slow phase explains the two slow runs of `20e8039`. A second one may have begun at the end of the new build's rounds 2 and 3; the intervals are too coarse to be sure.

## Other operations at `c5c86b8`

One pair for each case. A cell is the rate; p99 in ms; server CPU in µs per operation. Steal was 1 to 17 s for each group of about five pairs, except 54 s
for `put-large-hot`, `get-popular-hot`, `head`, `cold-mix` and `delete`.

| Case | Unit | `20e8039` | New |
|---|---|---|---|
| `cold-mix` | ops/s | 30,942; 56.8; 683 | 51,526; 43.5; 407 |
| `hot-mix-64k` | ops/s | 37,839; 76.8; 527 | 46,175; 70.1; 422 |
| `write-heavy` | ops/s | 21,764; 81.9; 953 | 26,640; 59.9; 716 |
| `uniform-keys` | ops/s | 90,523; 53; 245 | 114,962; 40.4; 196 |
| `popular-key` | ops/s | 106,990; 23.9; 111 | 113,292; 26.8; 127 |
| `signed` | ops/s | 91,378; 47.9; 227 | 117,205; 30.6; 185 |
| `chunked` | ops/s | 102,147; 37.9; 215 | 122,257; 28.2; 176 |
| `https` | ops/s | 96,279; 40.7; 227 | 111,257; 31.9; 194 |
| `head` | ops/s | 157,568; 14.1; 124 | 160,741; 13.4; 124 |
| `delete` | ops/s | 62,477; 34.6; 328 | 78,908; 33; 273 |
| `delete-objects` | ops/s | 5,916; 20.9; 3,150 | 8,047; 20.5; 2,284 |
| `copy` | ops/s | 45,936; 41.7; 489 | 48,402; 51.2; 479 |
| `uncached-reads` | ops/s | 17,391; 147.5; 839 | 17,732; 105.5; 852 |
| `listing-load` | ops/s | 54,685; 20.5; 337 | 65,372; 20.2; 311 |
| `list-delimiter` | ops/s | 25,011; 7; 417 | 16,156; 8.7; 362 |
| `get-popular-hot` | MiB/s | 11,586; 57.9; 12,180 | 12,692; 53.8; 11,434 |
| `get-popular-cold` | MiB/s | 11,612; 52; 13,348 | 11,755; 47.1; 13,191 |
| `https-large` | MiB/s | 11,196; 48.9; 12,444 | 11,038; 49.4; 12,541 |
| `range-hot` | MiB/s | 3,198; 12.4; 362 | 3,465; 12.5; 338 |
| `range-cold` | MiB/s | 2,890; 13.3; 419 | 3,174; 12.6; 389 |
| `put-large-hot` | MiB/s | 793; 2,211.8; 84,955 | 867; 1,056.8; 92,489 |
| `put-large-cold` | MiB/s | 1,283; 688.1; 64,693 | 1,120; 757.8; 71,615 |
| `multipart-hot` | MiB/s | 743; 3,244; 339,453 | 711; 3,096.6; 368,672 |
| `multipart-cold` | MiB/s | 1,212; 1,892.4; 261,042 | 1,181; 1,802.2; 274,844 |
| `signed-large` | MiB/s | 710; 1,155.1; 87,572 | 728; 852; 92,474 |
| `chunked-large` | MiB/s | 709; 1,056.8; 87,474 | 701; 1,196; 102,000 |
| `copy-large` | MiB/s | 730; 1,130.5; 85,814 | 670; 946.2; 96,589 |

The three cases that lost rate were repeated at `387eebd`. Cells are the rate and the CPU time. The third round had 147 s of steal for `20e8039` and 51 s for the new build, and the others under 5 s.

| Case | Build | 1 | 2 | 3 |
|---|---|---|---|---|
| `put-large-cold` | `20e8039` | 1,818; 58,167 | 1,340; 58,988 | 1,268; 60,943 |
| | New | 1,316; 63,299 | 1,228; 67,022 | 957; 87,312 |
| `copy-large` | `20e8039` | 781; 87,908 | 765; 83,192 | 714; 85,220 |
| | New | 791; 84,686 | 634; 100,062 | 567; 108,774 |
| `list-delimiter`, 16 connections | `20e8039` | 11,638; 492 | 11,547; 497 | 10,812; 508 |
| | New | 9,526; 486 | 7,172; 654 | 7,652; 585 |
| 64 | `20e8039` | 26,826; 393 | 27,516; 384 | 26,580; 407 |
| | New | 18,351; 314 | 16,722; 357 | 7,456; 400 |
| 256 | `20e8039` | 30,962; 333 | 30,798; 329 | 32,666; 329 |
| | New | 24,666; 343 | 22,517; 382 | 21,986; 397 |

The causes were [huge pages](../gateway/large-transfer-limits.md#huge-pages-slowed-large-writes) and [serialized scans](../performance/single-poller.md#a-regression-of-list).
The next section has the only runs of the fixes on an idle guest. The CPU time of `popular-key` was not examined.

## `archive-large` on disk and in tmpfs

`8453c33` on a second idle machine of the same size, alternating, 6 s after 8 s at 192 connections and then 6 s at 128. `20e8039` did not run beside it.

| Data | Connections | ops/s | p99 of the small objects, ms |
|---|---|---|---|
| Disk | 192 | 35,649; 34,944; 34,291 | 38.7; 38.9; 57.3 |
| | 128 | 32,290; 32,535; 31,277 | 31.7; 30.7; 33.0 |
| tmpfs | 192 | 39,203; 38,722; 40,009 | 34.6; 35.6; 31.1 |
| | 128 | 36,547; 36,691; 38,107 | 26.6; 21.9; 21.9 |

Without the disk the p99 stays below 36 ms at a higher rate. So the excess above that, here and in the 86 ms of the first machine, is taken to be the disk's. No request was traced.

## The repetition at `4c43fc6`

The host had delayed two of the three baseline runs of `dead-node`, and the code had changed since. We repeated the series once, on a fresh guest. Each run was `dead-node`,
then `list-delimiter`, then `put-large-cold` if under 98 s had passed. Only one run met that condition, so `put-large-cold` has no baseline.

| Case | Build | 1 | 2 | 3 |
|---|---|---|---|---|
| `dead-node`, healthy | `20e8039`, 104 | 3,947; 84.0/159.7/190.5; 2,316 | 20,760; 15.2/28.5/42.5; 885 | 22,685; 14.3/27.4/40.2; 834 |
| | New, 176 | 34,713; 12.9/28.3/37.6; 374 | 33,287; 13.6/32.6/43.8; 397 | 25,213; 24.2/90.6/325.6; 407 |
| During repair | `20e8039` | 2,654; 119.8/344.1/471.0; 3,675 | 17,214; 17.9/39.9/53.8; 1,072 | 17,877; 17.7/38.1/54.3; 1,061 |
| | New | 30,199; 15.2/35.8/84.0; 486 | 29,419; 15.6/37.1/55.6; 480 | 31,601; 14.8/35.8/54.8; 463 |
| Seconds to redundancy | `20e8039`; new | 13.6; 11.8 | 10.3; 11.0 | 11.1; 14.6 |
| Steal | `20e8039`; new | 966; 99 | 13; 0 | 5; 0 |
| `list-delimiter`, 16 | `20e8039` | 9,192; 1.5/5.4/8.0; 620 | 11,033; 1.4/3.0/4.3; 556 | 11,422; 1.4/2.8/4.0; 525 |
| | New | 8,680; 1.8/4.2/7.3; 531 | 9,460; 1.6/3.6/5.9; 508 | 9,931; 1.6/3.5/5.3; 459 |
| 64 | `20e8039` | 9,753; 6.0/16.0/26.5; 631 | 26,679; 2.2/6.3/8.2; 381 | 26,833; 2.2/6.2/8.3; 377 |
| | New | 24,894; 2.4/5.6/7.4; 347 | 25,842; 2.3/5.1/6.6; 339 | 27,062; 2.2/5.0/6.3; 315 |
| Steal | `20e8039`; new | 130; 0 | 1; 0 | 0; 0 |
| `put-large-cold`, MiB/s | New | Not run | 1,148; 436/619/709; 64,375 | Not run |
| Steal of the whole run, as the host measured it | `20e8039`; new | 1,095.8; 98.7 | 13.8; 0.7 | 4.5; 0.7 |

The host delayed the first round again, but this time the baseline's median is a run with little steal. The ratio of the medians during repair is 2.23x.

In the new build's third `dead-node`, a write to the disk took 1.3 to 1.5 ms from about 30 s to 50 s. That overlaps the healthy measurement, and ended before most of the repair.
The only `put-large-cold` ran two minutes earlier; we do not know whether it contributed.

**The busy machine had overstated the fix of LIST**, at 1.07x to 1.19x for 64 and 256 connections. Here it has 0.97x at 64 connections, and 0.86x at 16, which misses the target of 0.95x.
256 connections were not repeated.

## The remaining losses at `8453c33`

On the same second machine, alternating. The large writes ran for 3 s or 5 GiB, and `popular-key` for 3 s.

| Case | `20e8039` | `8453c33` |
|---|---|---|
| `put-large-cold`, MiB/s; CPU ms | 1,384; 1,312; 1,347 at 66.7; 68.6; 69.1 | 1,309; 1,317; 1,248 at 68.4; 68.6; 69.8 |
| `copy-large` | 737; 800; 692 at 85.8; 87.3; 91.8 | 675; 709; 735 at 93.4; 91.9; 91.5 |
| `popular-key`, ops/s; CPU µs | 121,584; 114,549; 118,695 at 109; 116; 112 | 117,866; 119,563; 124,300 at 126; 124; 119 |
| `list-delimiter` at 16 connections, 2 s | 13,629; 14,609 | 11,741 |

A build in which each page confirms the ballot by itself reached 15,313 pages/s in one run; a time limit ended that series. So the shared confirmation, which waits
up to 1 ms for the previous one, probably causes the loss at 16 connections. It should be measured at 64 and 256 connections, and removed if it gains nothing there.
