# Running a local cluster as separate processes

## Problem

Tests pause, kill and restart single processes, up to 240 nodes and 240 daemons on one machine. Scripts do so from
outside, with the `command` in `cluster.json`, and `ringstore dev` must still stop everything when it ends.

## Finding a process that a script has restarted

| Option | Result |
|---|---|
| Signal only the children | The restarted process survives and keeps its ports, so the next `dev` on the directory fails. |
| PID files | A stale file can name a reused process ID. |
| Search for the command line | It can match a process of another cluster. |
| A shared `fcntl` lock per process (chosen) | `F_GETLK` names a live holder, and the kernel drops the lock at exit. A shared lock never delays a restart. |

Only the last option was built; the others were rejected by reasoning. Children also get a parent-death signal on Linux.
The tests of the command line first started their processes without it, and one panic left 22 of them running.

## Threads

Go starts one thread per core in each process. The transport benchmark costs twice the CPU per call with 8 threads as
with 2 (`transport-system-calls.md`), so each node gets `2 * cores / nodes` threads, at least 2, and a daemon half of that.
The factor 2 lets a busy node use more than its share; it has not been tuned under S3 load.

## Start times

Single runs on a shared 32-core AMD EPYC VM, without data, before the S3 front end and the daemon roles were linked in.

| Cluster | Ready after | Node CPU time | Idle cores, all processes | Memory per node |
|---|---|---|---|---|
| 14 nodes, 1,024 partitions, new | 1.3 s | | | |
| 240 nodes, 65,536 partitions, new | 9.5 s | 84 s | 1.0 | 55 MiB |
| The same, resumed | 40 s | 868 s | 1.6 | 91 MiB |

A new device needs no activation. A resumed one recovers in every partition, and every pair of nodes connects.

Readiness first covered only the nodes. The 14-node cluster was then "ready" while `status` showed 1 of 3 controllers
voting, so readiness now waits for the controllers too.
