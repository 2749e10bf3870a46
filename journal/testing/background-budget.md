# Independent test of the background budget

The aim was to starve repair or collection, and to find work that waits for the budget while more urgent work waits for it.
The real clusters ran on 4 cores of a shared machine.

## Found

**A step with budget blocked the repair of objects without a margin.** Urgency was evaluated at the start of a step, and a pass ends only after
its running steps. Each transfer of 4 MiB can wait 10 s, so a page of large objects held the scans for minutes after a second failure.
In `TestStepWithBudgetYieldsToPartitionWithoutMargin`, an object of 48 MiB still had one copy after 15 s.

| Option | Assessment |
|---|---|
| Finish the step without budget | Not built. Its requests keep their class, so the nodes still defer each by up to 500 ms, and the page may hold many gigabytes |
| Refuse its next large transfer, and keep its cursor | Chosen. The copies that it has added remain, and the delay is that of the wait in progress |

Only a failure in the catalog preempts a step. An object that loses its margin by corruption or an emptied disk still waits for the running steps.

**A wrong first bound in the new simulation.** 5 of 400 seeds kept garbage beyond 40 s. All five freed it 122 to 127 s after the start, which matches
`jobs.StepTimeout` after a request that the faults had lost. The check now begins after that timeout. With 40 s the mutant
without floors then survived, so the bound is 15 s, which 128 seeds meet.

## Nothing found

| Attempt | Result |
|---|---|
| Saturating overwrites of 10,000 keys on 6 nodes for 170 s, with a trash retention of 10 s | The data directories stayed at 2.1 to 2.2 GB from 105 s on. Trashing lagged the writes by about 20 s |
| Four busy loops during a collection backlog | The limit stayed at the floor, and rose within a second of their end. It then varied from 0.11 to 0.38 cores, with the idle share |
| Two of 7 nodes removed under saturating GETs and four busy loops, after a pause of the moves | The moves ended 22 s after the pause, without a failed request |
| `repair-share-percent` of -1, 101, 1.5, `5%`, text, nothing, and 20 digits | Each was refused with the valid range |
| A node in a cgroup of 256 or 128 MiB, with 128 PUTs and 256 GETs of 4 MiB at once, then 2,000 connections | It survived, also with small explicit sizes. Only the last load had errors. In 256 MiB the fifth release was killed, as was a node with explicit sizes above the limit |

A data directory on a tmpfs counts towards the limit of the cgroup, and got the node killed.

`rebuild-partition` with `KEY_COUNT=20000 MASTER_COUNT=80 DURATION=15`, alternating. The output of a fourth run with the budget was lost.

| | Fifth release | With the budget |
|---|---|---|
| p99, ms | 121; 165; 112 | 109; 70; 55 |
| Rebuilt MB/s | 41; 29; 39 | 31; 33; 39 |

## Changed tests

The deleted `pacer_test.go` had the only checks that a byte limit slows transfers, that urgent large transfers do not wait, and that repair continues
while the node does not answer. `step_runner_test.go` and `TestMoveFinishesWhileNoWaitForBudgetIsAnswered` restore them.
`partition_queue_test.go` now checks the whole order. It no longer bounds the concurrency of slow steps below 16, because the budget limits a rate.
The request counts of the simulation and the wiring of the other tests are as strict as before.
