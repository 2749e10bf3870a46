# Review of version tables and batched updates

A model that wrote neither tried to get a wrong answer from [version tables](../performance/version-tables.md) and batched updates. It got none.
It found three bugs where batches meet full devices. Each feature had been tested alone, and each rule of the reserve assumed one update in a round.

| Trigger | Effect | Fix |
|---|---|---|
| One update of a batch may not use the reserve, such as a delete marker that hides nothing | Every delete of the batch failed with `SlowDown` | The coordinator splits a round that lacks space in halves |
| A batch deletes one stored record, and keys that are absent or that the device has missed | Up to 255 [such tombstones](../storage/foreign-tombstones-exhausted-the-reserve.md) entered the end of the reserve | One of them marks its whole round. Re-proposals keep the earlier rule, because nothing splits them after a refusal |
| A batch of removals meets an exhausted reserve | Its intents took the share of reads, and their executions failed. The fourth read of those keys then failed | Intents do not use that share |

**Not fixed.** The reserve can also end between the intents and the executions of a batch. A ballot has four resolutions in the share of reads, so the other keys
get 503 until space is freed. That is a known issue, with `TestReadsOfBatchThatExhaustsReserveWithItsIntents`.

## What found nothing

The real clusters ran a load whose every request, response and event was checked against one order per key.

| Run | Faults | Requests |
|---|---|---|
| 5 nodes | Kills, pauses, power cuts, full filesystems, stopped devices, moves, empty and old disks, index recovery | 109,408 |
| 6 nodes, upgraded one by one from b96b50ed. One node was paused just after the last restart | Kills, pauses, stopped devices and moves, in the mixed cluster and at version 6 | 127,010 |
| 5 nodes with fingerprints of 5 to 8 bits, slow scans, and tables of 6,000 bytes on a third of the devices | As the first, without full filesystems and index recovery | 96,947 |
| The same tables on 14 nodes, with cold buckets | As the first, without full filesystems | 51,965 |
| The same tables on 5 nodes under the race detector | One at a time | 22,346 |

An earlier upgrade run is not counted. Its script logged a SIGKILL as an orderly restart, so the checker rejected a listing that lagged 0.13 s after it, and an old administrator process kept version 5 active.

The simulation of one partition had no batches and no internal updates. `TestSimulationWithBatches` in package `register` adds them, and passed 2,000 seeds.

**Wrong guesses,** refuted by reading the code:

- That an iterator can end early without an error, and leave a partial table. No test covered a failed scan, so `TestFailedScanLeavesNoTable` now does.
- That an Install or a copy can name the wrong replaced version, or one key twice, and leave a surplus entry.
- That a record which `restorePredecessor` has changed can travel as a predecessor under its old version.
- That b96b50ed still sets `MayOmit`.

**Changed tests.** The tests and three mutants of the record filter went with it. Those of the tables cover the same rules: records before, during and after a scan.
The memory test has one more condition. The tests and mutants that the batches moved are as strict as before.
