# The memory that a request touches

**Problem.** An operation of the archive cost about 600 µs and made 122 allocations of 23 KB. The S3, object, register, blob and catalog
packages had 28% of the profile, with no function but MD5 above 0.7%. The first load of a field of a replica, which is one instruction,
took 0.6 µs for each probe. That is several times the latency of DRAM, so we suspected the TLB, whose misses walk two levels of page tables in a virtual machine.

| Dependent loads at random addresses, one run | 16 MiB | 256 MiB | 1 GiB |
|---|---|---|---|
| Pages of 4 KiB | 238 ns | 516 ns | 541 ns |
| Pages of 2 MiB | 192 ns | 219 ns | 326 ns |

**Method.** The machine was busy, and two runs of one binary differ by more than any of these changes. So one cluster ran different binaries on
alternate nodes, under uniform keys, and we compared the CPU per request of its nodes. *Archive* has 14 nodes and 104 connections. *Hot mix*
has 6 nodes and 768 connections, and its unit is not comparable with other pages. Each cell is one run of 8 to 10 s. Nodes with the same binary differ by about 1% in the archive
and up to 4% in the hot mix, where we have only two or three of each. The method shows no gain in latency or in the waits for locks.

| Change, against the nodes without it | Allocations; bytes, in the archive | Archive, median node | Hot mix, mean |
|---|---|---|---|
| A read reuses its round, requests and timer, an S3 call its state, and a GET its decoded version. Each partition and node has its own lock in the register client | 122 to 110; 15% fewer | -0.5% | Not measured |
| Accepts and copies reuse their batches, rounds and encodings, and reads their replies | 106 to 92; 12% fewer | +1%, 0% | -3% |
| The receivers of probes and puts reuse their messages | Not measured alone | | |
| **Huge pages for the heap** | About 90% fewer page faults | -3%, -5% | -9% |
| Rejected: huge pages for the code and constants too | | 0% | +1% |
| Rejected: huge pages for the runtime's metadata too | | | +2% |
| Rejected: profile-guided optimization (`d38912c`) | 6 to 9 more allocations | -2%, +2%, +2% | +5%, 0%, -1% |
| Rejected: `GOGC=200` | 160 MiB more memory | | -2% |

With the concurrent changes to the transport and the storage, the archive now makes about 75 allocations of 14 KB. We missed the aim of halving the share of these
packages, and a GET still allocates: the head of the request, the keys, the frames, the record and the header of the blob.

Profile-guided optimization also added 0.8 MB to the binary, and a second compilation of every package, 5 to 6 minutes of CPU, to a build with a warm cache.

## Huge pages

Most distributions give huge pages only to memory that asks for them, and the Go runtime does not ask. It maps the heap in pieces, which discards earlier advice,
but it never unmaps them. So the process allocates 512 MiB [in chunks](../testing/memory-reuse-review.md), advises that range and frees it untouched.

- **Not at the start.** That took an idle node from 16 to 28 MiB, which counts when 240 nodes share a machine. The process waits for 32 MiB of live heap.
- **The existing pages move one at a time.** They hold the replicas and the connections, which every request reads. An [earlier attempt](../performance/small-object-path.md) with `MADV_COLLAPSE` tripled the p99.
- **The first use of a huge page took 8 ms on our development machine,** whose host takes free memory back. That happens as the heap grows.
- **The runtime splits some pages again** when it returns free memory. In the two minutes after the move, 76% to 96% of the anonymous memory stayed in huge pages.

On an idle guest of 32 cores, `da0d99e` ran three times without and with huge pages, alternately. `dead-node` had 104 connections and a warm-up of 15 s,
and `hot-mix` 768 connections for 14 s. Each cell is ops/s; p99 in ms; server CPU in µs per operation.

| Case | Huge pages | 1 | 2 | 3 |
|---|---|---|---|---|
| `dead-node`, healthy | No | 24,105; 26.5; 483 | 26,677; 23.0; 436 | 29,492; 20.0; 383 |
| | Yes | 32,281; 16.2; 353 | 30,833; 20.0; 366 | 30,338; 20.4; 369 |
| During repair | No | 19,847; 35.8; 670 | 22,980; 27.5; 573 | 24,600; 25.6; 534 |
| | Yes | 23,975; 29.2; 542 | 26,053; 26.4; 518 | 19,293; 50.7; 494 |
| `hot-mix` | No | 113,024; 25.3; 198 | 113,172; 26.8; 196 | 115,008; 25.3; 194 |
| | Yes | 110,401; 25.5; 197 | 125,385; 21.9; 175 | 121,185; 23.3; 182 |

The medians fall by 16%, 10% and 7%. But `dead-node` without huge pages improved from run to run, as the guest's memory was used for the first time, so
the last pair, with 4%, 7% and 6%, is the safer estimate. We do not know the cause of the p99 of 50.7 ms, whose repair took 12 s instead of 7 to 9.

## Ownership

A round is reused only if every request has a reply. After an error, the transport or a local handler may still read the request. A batch is reused only
once it is durable. Everything is zeroed at its release, and everything else is left to the garbage collector. Objects that hold a `sched.Signal` use
`sched.FreeList`, because a `sync.Pool` would make the simulation nondeterministic. The simulated network recycles messages as the real one does.

Two checks failed on the way. The race detector cannot see that a reply follows the encoding of its request, so the transport now has an atomic
counter that shows that order. And the simulation's oracle kept slices of committed batches, so it now receives copies.

## Wrong guesses, and what was not built

**We expected allocation to be the cost.** It had 8% of the profile, but a quarter fewer allocations changed the archive by less than we can measure. With 7 requests in progress
on a node, a pooled object has probably left the cache too by its next use. Reuse pays in the hot mix, where a node has 128.

| Not built | Why not |
|---|---|
| Fewer probes | They are 65% of the calls, and every other method but accepts, puts, updates and listing feeds is under 2%. Without leases a read needs f+1 devices. |
| A chain of probes, in place of a fan-out | It would save about a quarter of all messages, and add one or three hops to each GET. |
| Replies with only a version | About 0.7% of the hot mix, by the profile. A source that is behind would cost a second round. |
| Avoiding the coordinator's resolve | It follows 3.5% of the GETs of the hot mix, and is 0.5% of the archive's calls. |
| One timer for all waits | Timers have about 1.5% of the hot mix and 0.8% of the archive. A shared tick would wake a lightly loaded node. |
| Pooled buffers in the caches of small blobs | The copies have 0.3%, and sizes that are powers of two would waste 30% of the capacity. |
