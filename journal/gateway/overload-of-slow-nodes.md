# An overload of slow nodes, and the tenant of a small read

**Problem.** On hard disks, one tenant's load delayed all others. Three causes were found.

1. The disk served its queued reads round-robin by tenant, but the probes, which read every small object, named no tenant.
2. The limit of slots ran away. A request that had waited for 5 s started anyway, and its latency counted as unloaded, which raised the limit.
   In a model with 80 requests per second and 1,024 connections, the estimate reached 1,140 slots, where 8 suffice.
3. A queue was refused by its length of 512. That is too long for slow nodes, and too short for the backlog of a stall.

## Admission

| Model, 80 requests per second, slowest request in s | Busy tenant | Quiet tenant |
|---|---|---|
| Before, after 80 s | 12.9 | 12.9 |
| For 10 s after a refusal, also refuse a backlog of over 2.5 s; after 20 s | 10.5 | None finished |
| The same, after 80 s | 5.1 to 6.6 | 2.5 to 3.8 |
| **Also refuse a request after 5 s of waiting, in an overload;** after 10 s | 3.1 | 0.5 |

An overdue request still starts outside an overload, so a closed loop of under 512 connections is never refused.

A modelled stall of 1.5 s at 70% of the capacity now causes no refusal. A backlog is served while the throughput is below half of its earlier value, or while it drains.
**Wrong guess:** "draining" first meant a loss of an eighth of the peak. The stall had stopped counting 60 ms before that, and 1,600 requests were refused. It is now a rate.

**Not fixed.** The first 512 requests of a burst reach the nodes at once, because a gateway cannot know yet whether they are slow or saturated. `TestLatencyOfAdmittedRequestsInOverload` is expected to fail.

**Failed attempt.** A build applied the limit from 128 requests, and refused every request after 2.5 s of waiting. That test then passed, but a closed loop of slow requests
got 1,584 refusals, and a sole tenant on nodes with spare capacity waited 2.4 s for requests of 200 ms. Any fixed number only moves the symptom to slower nodes.

## Small reads

`NODE_COUNT=12 PARTITION_COUNT=64 COLD_SHARE=0 KEY_COUNT=30000 benchmarks/harddisk.sh quiet-tenant`, alternately on a busy machine. The quiet tenant alone had a p99 of 12 to 26 ms.

| Connections per disk | Build | Quiet p50; p99, ms | Busy ops/s per disk | Busy p99, ms |
|---|---|---|---|---|
| 100, two runs of 8 s | Before | 222; 1,294 and 172; 1,229 | 126 and 129 | 2,130 and 1,835 |
| | After | 76; 135 and 73; 133 | 133 and 132 | 1,729 and 1,819 |
| 800, one run of 20 s | Before | 1,016; 3,703 | 154 | 7,799 |
| | After | 92; 371 | 163 | 5,505 |

With 100 connections nothing is refused, so that gain is the tenant's alone. The remaining wait is the 50 ms of reads that the disk itself holds.
A shorter queue would cost a real disk its reordering, which the emulator does not model, so it was not tried.

A node has no other queue to order: its transport starts every request at once, and a commit shares one write with all that are waiting.
