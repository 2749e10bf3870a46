# Why the unguarded stale reconstructor sometimes lost no copy

`stale-reconstructor-unguarded` must report `lost-copy`, and once did not on a busy machine. The first guess, that the marks with
names had left the handoff copies out of the held plans, was wrong: the plans were complete, and stale requests removed 119 to 394 copies.

Each row is 6 or 7 concurrent runs on 4 shared cores. A run with less load lost 39 copies. The load rose from row to row.

| Unguarded build | Lost copies in each run | Finding |
|---|---|---|
| As it was | 6, 6, 9, 25, 27, 32 | The resumed daemons finish moves. Each new epoch stops the permits, which failed 24 surplus requests. |
| Permits never stop | 0, 14, 17, 23, 24, 30; then 8, 22, 22, 23, 24, 26, 32 | After 15 s the resumed daemons substitute for all 8 paused ones, and repair the loss. |
| Also, each daemon is paused right after its requests (dropped) | 0, 4, 5, 10, 21, 27, 36 | Slow daemons still run for long enough. |
| Permits never stop, and no substitutes | 22, 26, 27, 31, 31, 35, 43 | Chosen. |

A release build and the scenario are unchanged. There, a substitute can still repair a loss before the disks are read, but
`stale-removal` reads the removal log, and reported the fault in every one of these runs.
