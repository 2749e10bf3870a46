# A purge behind a slow link can take over 180 s

**Found** by a model, in a rerun of the purge of 30 keys with 300 versions each, with a latency of 15 ms on one node's link. It had ended in time at 564a2194.

**No regression was found.** Both builds ran alternately on a loaded machine:

| Workload | 564a2194 | Later builds |
|---|---|---|
| 3,000 versions, on copies of one data directory | 19 and 19 s | 21 and 18 s |
| 9,000 versions, on copies of one data directory, with 9 keys on the slow node | 130 s | 123 s |
| Time for each removal, with only 3 keys, all on the slow node | 89 to 111 ms | 107 to 111 ms |

**Likely cause.** The versions of one key are removed serially, so each key of the slow node takes up to 33 s. The bucket ID is random, and so is the number of
those keys, 6 on average. With 5, one run took 130 s and progressed steadily. On a busy machine the script later timed out twice more.
Four runs without its timeout took 129 to 225 s. Each progressed steadily, removed all 9,000 versions and tripped no breaker.
