# Recognizing old disks and superseded processes

## Problem

Only the controllers recorded log positions. A disk that was copied and restored within one controller outage passed as
intact: 239 objects stayed degraded under `ok`, and with two other nodes down, 6 of 60 deleted objects returned.
A process whose directory had been started elsewhere kept answering inventories, so the survey of its clone found nothing to repair.

"Intact" feeds two decisions, and they need different evidence.

| Decision | A wrong "intact" costs | A wrong "lost" costs |
|---|---|---|
| Whether to survey the blobs | Missing copies under `ok`, inside the fault model | One survey |
| Whether the disk counts in a recovery without an active quorum | Lost records, but only if lost and omitted voters together exceed f | 503 after every power loss, until a rebuild order |

So blobs need proof of intactness, and records need proof of loss.

## Options

None of the rejected options was built, so their costs are counted, not measured.

| Option | Cost | Result |
|---|---|---|
| Positions in accept replies and receipts, recorded by the coordinator | About 9 bytes and one table update for each copy of each write | Rejected. The position of a write reaches only voters that hold that write. A recovery loses it only when all of those are absent or old, and then so is the position. It helps only through other partitions. It misses the puts of repair, and the coordinator's own position lags by one write. |
| A starting node asks its peers | 240 requests for each start | Rejected. After a power loss no peer serves yet, so nodes would have to answer before they have incarnations. |
| Every crash is a loss | None in normal operation | Rejected for records: no partition would recover from a power loss. |
| **Announce to five peers once a second; they relay to the controllers** | At most 5 messages and 1 batch a second for each busy node, none for an idle one. Nothing on the request path. | Chosen for records. Five exceeds the four voters that a cold recovery may omit. |
| **Record the stop; survey after any start without it** | A survey of the node's partitions after each crash | Chosen for blobs. It has no window: a copy of a running disk never holds the mark. |

The controller is the meeting point, because every node must reach it to start. A report can arrive after the start that it refutes, for
example when the old disk boots first. So the controller keeps the position that it found, and raises `LostIncarnation` later. A recovery
repeats its test on the promises, and each promise needs a catalog that has the incarnations of all participants, and so what they reported.

## Superseded processes

Exiting is not enough: the process may be cut off from the controllers, and so may its callers.

- Every route names the incarnation, so the old process refuses a caller that knows better.
- A ballot names the incarnations that its promises carried, whatever the coordinator's catalog says.
- A reader with an old catalog could form a quorum of the old process and two voters that lack a later write. One of those two has
  promised the recovery's ballot, and therefore has the new catalog. It refuses the reader, which fetches the catalog and starts again.
  Repeating only the refused probe is wrong, because the reply of the old process is already counted.
- A service manager would restart the old process, which would supersede its clone, without end. Hence the file `superseded`.

## Wrong guesses

- That a stored position can be announced like any other change. Storing it raises the local position, so two idle nodes would never stop.
  The count of those batches is subtracted.
- That the simulation could now restore images of any age. Seed 167 of 300 restored one that was about a second old while two other voters were
  marked down, and lost a write. That is three faults, and no position can show it; the limit is in `docs/safety.md`. The simulation kept its restriction.
- That a survey after every crash only adds coverage. It would hide faults of the repair from the change index, so the simulation gained a clean stop.
