# Three system calls could cost more than their disk

**Found.** By a model's reading of the code. None was seen in a cluster.

| Cause | Fix | Test |
|---|---|---|
| `Status` called `statfs` under a mutex, so a hang blocked the heartbeat | Callers wait 100 ms for a sample, and then use the previous one | `TestStatusDoesNotWaitForHungStatfs` |
| Pebble does not repeat `fdatasync`, `fallocate` or `statfs` after EINTR, so a signal could take a device offline | The watchdog repeats the call | `TestInterruptedSyncIsRepeated` |
| A raw `preadv2` that waited for the disk's queue would stop the garbage collector | It is an ordinary system call, which the watchdog counts but cannot abandon | `TestCachedReadNotifiesScheduler`, `TestCachedReadDoesNotStartAfterStall` |

**Cost.** A cached read notifies the Go scheduler.
