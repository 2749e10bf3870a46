# The operator in the simulation and in chaos

## The problem

A million simulated seeds and 30 minutes of chaos passed on `20e8039`, and directed scripts then lost data with it.
The tests could not have found those bugs. The simulation asked its oracle, not `ringstore status`, whether another disk
may be lost. Every fault ended within 10 s, a node had one device, and the controllers never lost state. Chaos waited for
gauges that were 0, and read the disks only once, at the end.

## Options

| Option | For | Against |
|---|---|---|
| More faults in `TestSimulation` | One test | Its gate is the oracle, which is the thing to remove. Every old seed would change. |
| Gate on `status`, and wait for a lost object | Needs no new check | Two more losses must hit the same object before repair does. On real processes that took three replaced disks to lose 29 of 600 objects. |
| Gate on `status`, and compare each verdict with the disks (chosen) | Fails at the first wrong word, with the blob's name | Needs an exact meaning of `ok` |

`ok` means that everything chosen survives the loss of any two nodes, and that a cold blob which once had 12 fragments
has 12. "All 12, always" is wrong, because a PUT may be acknowledged with 10.

Both tools got an operator. The simulation runs a seed of five procedures in about 0.5 s of CPU, with message and process
faults during the waits, but it replaces Raft, the follower and the command line. Chaos needs 20 to 60 s for one procedure,
and is the only one that can damage a controller's disk. It pauses all nodes at once for the comparison: reading them one at a
time can miss a copy that is moving.

## What it finds in the released code

The tree is `ffcaf2a`, which is `20e8039` with two functions of `admin` exported, plus the test code of `91c4502` and `646b35d`.
The simulation ran seeds 1 to 200 with `-procedures NAME`. Chaos ran with
`--nodes=14 --partitions=64 --objects=600 --rate=50 --duration=2s --seed=1 --procedures=NAME`.

| Bug | Procedure | Simulation: seeds that fail (first ones) | Chaos |
|---|---|---|---|
| A paused daemon stops repair under `ok` | `suspend_daemons` | 146 false `ok` (1, 2, 3), 3 timeouts | 16 objects short of copies |
| A rollback during a controller outage passes | `roll_back_disk` | 129 false `ok` (2, 3, 6), 21 never repaired | 8 objects |
| A superseded process keeps serving | `clone_node` | 193 false `ok` (1, 2, 3) | 15 objects |
| All controllers revert unnoticed | `roll_back_controllers` | not simulated | `ok` without the latest bucket |
| Writes after a rebuild are lost | `recover_lost_quorum` | 24 (6, 15, 25); in 7 the key had a later PUT (25, 61, 97) | Seeds 2 and 3: 16 of 16 new keys gone. Seed 1: they stay unreadable. |
| `trash restore` destroys versions | `restore_trash` | 126 lose one (3, 4, 6), 66 change IDs or order | 47 versions lost |
| A flipped bit in `raft.db` | `corrupt_controller` | not simulated | `ok` with a renamed bucket |
| "Safe to switch off" for a reused name | `reuse_node_name` | 145 (1, 2, 3) | no such procedure |
| `ok` before the scan of a new disk has begun | `replace_disks` | 36 false `ok` (23, 39, 40) | 1 object |

The last row was not known, and is the background of the first three: they fail 4 to 5 times as often. The eight procedures without an
accident to a disk or a name passed all 200 seeds each.

## What it found in the fixes

Each seed is of the commit at which it was found.

| Seed | Symptom | Cause |
|---|---|---|
| `restart_nodes` 66, about 2% of seeds | `uninspected_writes` forever | A delayed report of a daemon replaced a newer one. |
| `clone_node` 37, 2% | `ok` with 2 replicas | The superseded process stored the count of degraded objects. A restarted daemon found none on the clone, and reported 0. |
| 2920 | `ok` with a dead node | A heartbeat waited in the socket of a paused leader, and so counted as new. Heartbeats now echo the leader's clock. |
| 1647, 1724, 2815 | A count of misplaced or degraded objects never fell | Probably progress that a substitute daemon had stored; no later run of these seeds has shown it. |
| 1741 | A healthy device stayed offline | The node was paused during its start, and the pause counted as a stall of the disk. |
| 2322 | "Safe to switch off" for a new node | It started late, so it was out, and drained because it was empty. It got partitions 0.1 s later. |
| 5702 | `scanning` forever | A late duplicate of a daemon's save replaced the next save. |
| chaos, any run with restarts | `lost-object` at the end | The offline disk check had incarnation 1, and so refused reads as superseded. |

At `c4c68a3`, with these fixed, seeds 10,000 to 12,999 pass. At `53551d3`, chaos passed with all 16 procedures for seeds 11 and 12 on
14 nodes, each in about 7 minutes and with 56 verdicts compared with the disks.

## Wrong guesses

- The first `recover_lost_quorum` passed 24 seeds on the old code. The bug needs absent voters with higher ballots than the
  rebuilt ones, so the procedure now restarts nodes first, and more often takes all voters.
- The first check exempted a loss until its node had restarted or was marked down. Once `status` waited for new heartbeats, the
  exemption could go, and the operator asks from the instant of the loss.
- Four of the old code's 29 failures of `recover_lost_quorum`, and two of `restore_trash`, were the test's: a request was in flight when the
  oracle stopped, or the purge of an empty bucket finished before its cancellation. The table omits them.
- Seed 2322 looked like a status that overlapped the operator's own command. Voiding such verdicts was right, and the seed still failed.

## Left out

Replacing the certificate authority needs three restarts of every process and new credentials for the scenario itself, so it stays a
directed test in `test/cluster`. A full disk is a fault of the simulation only.
