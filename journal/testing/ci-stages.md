# Making CI shorter and less dependent on the host

**Problem.** `.ci/run` took 20 to 25 minutes on 32 cores, and intermittent failures twice refused finished work. The goal was 12 minutes, with no weaker test.

## Where the time went

Each test binary ran by itself, with two to four of them sharing 4 cores of a busy machine. So the CPU times are more exact than the wall times.

| Package | Wall, s | CPU, s | Shape |
|---|---|---|---|
| `test/simulation` | 336 | 731 | The seeded tests ran in turn, some with only 8 to 24 seeds |
| `register` | 116 | 169 | Serial, except for the subtests of one test |
| `storage` | 177 | 164 | Serial tests with 8 crash points at a time |
| `removal` | 67 | 119 | Mostly parallel |
| `listing`, `daemon`, `object`, `controller/state` | 63, 47, 32, 34 | 61, 47, 37, 31 | Serial |
| `s3`, `cli` | 199, 131 | 78, 98 | Real clusters, one at a time on 4 cores |
| `controller`, `http1`, `rpc`, `node` | 98, 44, 34, 20 | 45, 2, 2, 2 | Real timers |

The race detector multiplies the CPU time of the deterministic packages by 4 to 12: `object` takes 225 s, `listing` 487 s and `daemon` 549 s. A serial package thus
set the length of its stage, while most cores were idle. Then came a mutant sample of up to 10 minutes for each package, and 240 nodes for over 4 minutes.

## Keeping simulations from delaying timed tests

`go test ./...` runs both kinds at once, and parallel tests make that worse. A thread that slept and then computed for 20 ms took, on 4 cores:

| Busy threads per core | Median, ms | Maximum, ms |
|---|---|---|
| 2 at normal priority, like two packages that run seeds | 40 | 52 |
| 8 at normal priority, like parallel tests without a countermeasure | 168 | 180 |
| 8 at niceness 15 | 20 | 35 |

| Option | Result |
|---|---|
| Two `go test` commands | Rejected: the README's single command would stay unreliable |
| Simulations reserve processors, as clusters do | Rejected: clusters mostly wait, so their cores would idle, and timed tests without a cluster reserve nothing |
| **Niceness 15 in `TestMain`** | Chosen. Its cost: beside a saturating job these packages get little time. `daemon` took 794 s instead of 348 s beside my other tests |
| Niceness 19 or `SCHED_IDLE` | Not measured. They would starve these packages 2 and 12 times as much |

`storage` keeps the normal priority, because it waits on the real clock. It now runs one crash point for every two cores, and at least 8.

By reading, the queue for clusters had a long tail. Every waiting test polled one lock, so a package with serial tests, such as `s3`, competed with
over 30 waiters for each of its clusters. Now each package has one waiter. The gain was not measured.

## Memory under the race detector

The first parallel run of `register` reached 28 GiB before I stopped it. The first guess, the raised `GOGC`, was not the main cause.
The race detector never frees its state of an `iter.Pull` coroutine: 30,000 empty ones leave 176 MiB. Each simulated task is one, and the three
alphabetical shards had divided that leak. Worlds now pass their coroutines on.

| Package, with `-race -parallel 32` | Before | After |
|---|---|---|
| `daemon` | 10.5 GiB, 549 CPU s | 6.5 GiB, 592 CPU s |
| `register` | 28 GiB after 746 CPU s, unfinished | 16.5 GiB after 1,286 CPU s, with one test left at my timeout. That one passes alone in 57 CPU s |

It saves no time, and memory still grows during a run. I have not found the second cause.
Without the race detector, `test/simulation` reached 17.5 GiB with `-parallel 32` and `GOGC=600`, so these packages also have a soft limit of 6 GiB. The same 239 tests then took 5.9 GiB.

By CPU time, the race tests of the deterministic packages and `storage` need about 4,500 s, or 140 s of 32 cores. That is an estimate:
`removal` was not measured, and `storage` had used 522 s when I stopped it after 131 of its tests.

## Virtual time for the controllers

Eleven tests of `internal/service/controller` now run the real Raft, RPC and TLS in a `testing/synctest` bubble, with unchanged steps and assertions:
the slow follower, credentials with slow disks, the fork, and eight restores. Each takes under a second, where several took 13 to 18 s.
With the process stopped for half of the time, the four that [depended on the host](amplified-races.md#still-dependent-on-the-host) passed 12 of 12 runs.
In real time, two of them had not finished their first run after 100 s. The slow follower's test still catches a transfer without a majority (5 of 5),
and no longer skips under `-short`. The eleven passed 100 runs each, and 8 with the race detector.

| Obstacle | Solution |
|---|---|
| A wait for a TCP socket stops the bubble's clock, and `rpc` makes raw system calls, so `net.Pipe` does not fit | `virtualnet` uses socket pairs, and waits on channels |
| Three of the first four tests hung. A wait for a `sync.Mutex` or `sync.Once` also stops the clock, and the Raft log and `Coalescer` hold one during a sleep | Both wait on channels |
| `CLOCK_BOOTTIME` ignores the bubble | Followers and the table of peers take the injected clock |
| Raft leaves some futures unresolved at its shutdown, and the bubble panics on the goroutine that waits | That one panic is ignored |
| Helpers of three other tests use real sockets, and two of them dialed a virtual address on the real loopback | They stay in real time. Virtual ports are now invalid in TCP |

Still in real time: the other controller tests, the gateway's tests, which start real clusters, and those of `http1` and `rpc`, which test the kernel's sockets.

## Mutants, tools and the large scenario

- The sample prefers mutants of changed functions, and only their survival fails CI. All 8 share 150 s. Requiring a named test for each mutant was
  rejected: 10 of about 1,700 have one, and finding the others takes a full run.
- The tools are pinned, and the installation is skipped if their versions are present.
- The scenario with 240 nodes needs the whole machine, so it is a release check. CI runs 24 nodes, as it already did on small machines.
- `mypy` checks `benchmarks`, and no longer the scripts of `test/clients`, which `ruff` still checks.

## The first run on an idle machine

It took **20 minutes** on 32 cores, against a target of 12: 503 s for stage 1, 431 s for stage 2, and about 260 s for stage 3. Under the race detector, `storage` alone took 443 s.
In stage 2, `test/cluster` took 425 s. Those two packages are the critical path.

`TestLossIsReportedAfterPowerLossAtEveryCallOfItsRecovery` failed in that run. Its fixture sets `maintenanceInterval` to an hour, but each maintenance worker runs one step before its first interval.
If a worker started late, that step flushed or compacted the workload. The test then removed the segment with the last applied frame, and `Open` refused the device, as it should.
9 of 3,840 fixtures had such a layout on busy cores. The fixture now waits in `synctest` until the workers sleep: none of 4,316 had one. No assertion changed.
