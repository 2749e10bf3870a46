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

## A full test run at a load average of 240

### `partition rebuild --all` found nothing to rebuild

The sequence of `TestVotersThatMissedRebuildChangeNothing` failed once in 8 runs on one core beside 8 to 40 busy loops.

**Wrong guess:** that the command had taken a slow voter for an absent one. In the reproduction the test was wrong. It kills five nodes, starts three,
and waited for *any* two to be marked down. That also holds while all five are being marked down, before the three have started. It now waits until
the three have registered their empty disks and exactly the other two are down. It then passed all 11 finished runs beside 25 to 40 busy loops.

The command had the guessed bug all the same, and a second one. `TestRebuildWaitsForSlowVoters` covers both.

- It asked each voter once, and gave up on suspicion. `--all` could omit partitions, or select one whose intact voter was only slow.
  It now asks again until the voter answers, is marked down, or 30 s pass, unless a quorum is intact without it.
- `--all` selected candidates by heartbeats, which can predate the loss. It now asks the voters of every partition.

`status` and `partition show` still ask once, because they must answer quickly and change nothing.

### The generator's probe failed three runbook tests

Every error in their reports came from a probe that had exceeded 1 s: the generator closed its connections, or sent nothing. The slowest success took 3.2 s.
In the runbook harness the probe now has the request timeout, which is still 30 s. The generator also no longer fails over there, because that hid
a refused connection. One of six nodes got each fault under `runUnderLoad`:

| Fault | Probe timeout of 1 s | Probe timeout of 30 s | 30 s, no failover |
|---|---|---|---|
| None | | passes | passes |
| Paused for 3 s | fails, as in the full run | passes | passes |
| Paused for 35 s | | fails | fails |
| Killed, stopped or restarted | | fails | fails |
| Refuses connections from the start | | **passes** | fails |

These tests no longer notice a gateway that stalls for between 1 and 30 s. They never bounded the latency of a request below 30 s.

Left as it is: with four clusters on two cores at a load average of 500, Raft's transfer of leadership timed out once, which failed the rolling restart test.

### Second reading of other changed tests

| Change | Verdict |
|---|---|
| `TestFewLargePiecesDelayNoRequest` is restored | An addition, with an exact bound. |
| Slow pieces: a median of three runs within 4 service times, instead of one run within 8 | Stricter for a systematic regression. One outlier of any size now passes. Utilization and idleness are checked in every run. |
| Every fourth simulation seed deletes a paged version | It replaces one action of those seeds. Faults and checks are unchanged. |
| The workload forgets `lastExpiredKey` after `restore_trash` | Right: no rule could expire that key again. The checks are unchanged, and the next expiry sets the key again. |
| The administration test waits for no moving partition before `ring preview` | As strict. The assertion is unchanged, the count includes joint partitions, and the abort must now also finish. |
