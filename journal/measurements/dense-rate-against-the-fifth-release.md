# `dense-rate` against the fifth release

**Question.** What do the version tables, batching, load signals, the budget and the cheaper collection gain together? Each was timed against its own parent,
and the product of those gains suggested 0.43 of the CPU time.

**Answer.** 0.51, against a target of 0.4. The gains from different machines and days did not multiply.

`b96b50ed` and `94f3e83d` alternated on one guest with 32 vCPUs that ran nothing else, with the script of the latter. No request failed, and no answer was wrong.

| Run | Build | Node CPU, µs per operation | p50; p99 of all operations, ms | p99 of the slowest operation | Disk reads; KiB per GET | Hedges per operation | Wait for the host's processors, s |
|---|---|---|---|---|---|---|---|
| 1 | `b96b50ed` | 2,203 | 4.1; 124 | 346 | 5.6; 75 | 0.16 | 110 |
| 2 | `94f3e83d` | 1,313 | 7.7; 183 | 590 | 2.2; 56 | 0.06 | 163 |
| 3 | `b96b50ed` | 2,303 | 5.0; 96 | 176 | 5.9; 83 | 0.20 | 186 |
| 4 | `94f3e83d` | 1,131 | 4.7; 24 | 47 | 2.1; 54 | 0.02 | 33 |
| 5 | `b96b50ed` | 2,211 | 2.5; 43 | 86 | 5.6; 75 | 0.11 | 26 |
| 6 | `94f3e83d` | 1,013 | 4.3; 22 | 48 | 2.1; 54 | 0.02 | 10 |

The host was busy during the first three runs, and the p99 of both builds follows that wait. Under it the new build's tail was the longer one; one run cannot show whether batching
makes it more sensitive to stolen time. The new build met the p99 of 50 ms in the two quiet runs.

A GET still reads its record and its body separately and synchronously, and each removed copy still seeks its index entry. Those are the next costs to remove.
