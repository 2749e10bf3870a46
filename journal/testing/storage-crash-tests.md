# Storage: crash tests

Problem: a test that only drops unsynced data misses a process kill followed by a power loss, and a failed sync that leaves pages readable but clean.
Choice: a test filesystem that keeps cached and durable state apart and is cloned before every call. Background work makes the calls vary between runs; the assertions hold for any order.

| Bug | Found by |
|---|---|
| A kill between creating the data directory and syncing its parent let a later power loss remove the device | `TestKillAtEveryCallThenPowerLoss` |
| Pebble creates a manifest and its marker with no directory sync between them; if only the marker persists, the index does not open | `TestPowerLossAtEveryCall`, once new directory entries could persist out of order |
| `Close` reported an old ENOSPC after space had been freed | `TestFullDiskRefusesWritesAndServesReads` |
| A missing index directory was not reported as corruption | `TestOpenRefusesWrongDirectory` |

## Mutations

Each of the 15 syncs was removed in turn with `go test -overlay`, and a test failed for each.
One other mutation survives: the failure check in `flushIndex`. The compaction loop also ends when the device stops, so the check matters only between another goroutine's recording of a failure and its stopping of the device.
