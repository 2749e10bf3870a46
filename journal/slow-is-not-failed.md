# A slow process is not a failed one

## Problem

At a load average near 1,000, `verify` once reported 40 degraded and 17 unavailable objects after `status` had said `ok`. Three tests saw
connection EOFs, and a daemon exited. The logs were lost.

## Reproduction

I pinned tests to one core beside 25 or 90 busy loops.

| Symptom | Observed | Cause |
|---|---|---|
| Degraded objects after `ok` | 20 degraded, with `silent_nodes` naming a node that had not been replaced | `ok` was right. The transport suspects a peer after 100 ms, and `verify` counted the copies of a suspected node as missing. Two nodes paused for 3 s gave 386 of 500. |
| EOF | All 12 connections at one instant, while no node was stopping | The load generator closed them itself, after its probe had exceeded 1 s. Its error now says so. |
| Daemon exit | Not reproduced | Reading the code gave two candidates, below. |

## Changes

`verify` could have reported a separate count of unchecked objects, but then a loaded cluster would never get an answer. It now ignores the
transport's suspicion, and repeats a page until the controllers mark the node down or 30 s pass.

Each of these was found by reading, and has a test that failed before, except the last:

- A process exited if the leader answered "overloaded" during its start.
- The gateway did not read once more after a timeout, so a stall of its own counted against the client.
- Its shutdown closed a connection whose request had arrived but had not been read yet.
- A local cluster reserved its ports for only a minute. Another test's cluster could then take the ports of its spare nodes, whose daemons would exit.

Left as it is: a node exits at its start if none of its disks completes an operation for 15 s, and `ringstore dev` kills a process 4 s after SIGTERM.
