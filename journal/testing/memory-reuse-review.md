# Second reading of the reused memory, the storage and the swap of disks

The speed work after `53894c7` pooled a dozen kinds of objects, read the store without a copy and let disks change on a running node. A use after release
there would give one tenant the bytes of another. So a reader who wrote none of it read those changes through `3639519`, apart from the protocol.
It found two faults in the use of memory, and no loss of data, wrong answer, race or panic. A last pass, over the fixes and the later commits, found nothing.

## Faults

**The advice for huge pages made 512 MiB resident.** It allocated that much at once and assumed that nothing touched it. But the runtime zeroes a whole
allocation if any of its pages was used before, which is so whenever the heap ends in free pages. In 6 of 10 runs of a test program with 32 MiB of live heap,
the peak rose from under 120 MiB to over 550 MiB, and the allocation took 350 to 400 ms. That could exhaust a cgroup, or a machine with many nodes.

| Option | Result |
|---|---|
| Drop the huge pages | Loses 3% to 9% of the CPU time ([measurements](../gateway/request-memory.md)) |
| Repeat the advice as the heap grows | Not built. New pages would start small, and each move blocks threads. |
| Allocate chunks of 8 MiB | Chosen. Only a chunk that covers used pages is zeroed. |

Six nodes under load then peaked at 161 to 208 MiB, with 26 to 114 MiB in huge pages. The first regression test failed in only 2 of 8 runs before the fix, because
the collector's own buffers landed above the freed pages. With the collector off, `TestHugePageAdviceDoesNotTouchLaterHeapAfterFreedPages` fails in 10 of 10.

**A stopped disk kept its caches until the node ended.** `removal.Dependencies` held the list of the initial disks, and through it each closed Store with its
value cache, filters and plain copies. The list is now an argument of the constructors. `TestRemovedDiskIsGarbageCollected` holds a weak pointer to the Store.

## Suspicions that were wrong

These were settled by reading the code.

| Suspicion | Why it is safe |
|---|---|
| A late reply, a lost hedge or a broken connection reaches a reused round | A round is reused only if every request has a successful reply. |
| A streamed GET or an authorizer keeps the pooled version | Both copy what they need, and the slices inside it are never reused. |
| The keep-alive task, the access log or an unsent head outlives the pooled S3 call | The call waits for the task. The log gets strings. A failed write is permanent, so the head is never sent later. |
| A handler responds twice, and so panics | Each of the 11 asynchronous handlers passes `respond` to one owner, and each queue removes it under its lock. |
| A stored copy keeps the digests of a pooled request | The batch encodes them, and the cache of plain copies clones them. |
| A reader changes a value that aliases the store | Every user of `State.Value` decodes, compares or clones it. |
| An asynchronous sync hides an error | A failed completion takes the path of a failed `fdatasync`. Only a refused submission falls back to the blocking call. |
| The ring's header no longer syncs the whole file | Each record is durable by its own write, also when a recovery writes it again. |
| A device starts while its previous Store can commit | Its lock is held until that Store has closed, and the directory's lock covers an abandoned open. |

Two limits remain. The check for a second response cannot see one that follows the reuse of its request. `device stop` does not wait for an open
that was abandoned on a hung disk, so that disk may still be busy when the command returns.

## Runs

All ran on one shared, overloaded machine, with the data in tmpfs. So they exercised neither a real disk nor a failed sync.

| Build | Load and faults | Result |
|---|---|---|
| `-race`, 13 nodes | 129,000 verified operations of both policies, half of them from 3 tenants with versioning. Nodes were killed and paused, devices stopped and started, and clients killed in their transfers. | No race, panic or wrong answer |
| `-race`, 13 nodes | `scenario chaos --duration 60s --procedures replace_disks`, 9,443 answered operations | Passed, with no race or panic |
| Ordinary, 6 nodes | 270,000 verified operations with kills, pauses and stopped devices. The single poller ran for 8 to 43 s on each node; a build with `-race` is too slow to start it. | No panic or wrong answer |

## Redundant mechanisms

`deadcode -test ./...` finds nothing. Without the tests it names six functions, which the simulation, the tests and a benchmark use.
The 40 longest repeated passages outside generated code are imports, declarations and similar shapes, and the frozen copy of the controller's format 1.
`sched.FreeList` stays beside `sync.Pool`, because the simulation needs a deterministic one. Only the list of disks above was redundant.
