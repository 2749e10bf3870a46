# A hung disk was never reported

**Found.** Two model testers froze a device's filesystem, or hung its reads. `status` stayed `ok`, and after a stop that `node can-stop` had
allowed, every PUT failed.

**Cause.** Only an I/O error took a device offline. Nothing timed its system calls.

**Fix.** A watchdog runs each system call of a device on its own goroutine. After 15 s without progress it fails the device and releases
the callers with an error, so the existing paths for a failed disk apply. Files and the directory lock are released only when the last
abandoned call has returned. The node then starts a new incarnation. A probe reads and writes one block every 15 s.

Checks are counted, not timed, so a paused process finds no hang. Only a call of over 100 ms shows progress, because a faster one may have
been served from memory.

**Rejected.** A reversible "stalled" state without a restart: it could not answer queued commits or free the locks that hung reads hold.
Pebble's disk health check: it times only writes, and releases no caller.

**Cost.** A goroutine for each system call, and a copy for each read that does not use `RWF_NOWAIT`.
In medians of three alternating runs on a busy machine, the CPU time rose from 157 to 196 µs for `Commit/serial`, from 19.5 to 21.7 µs for
`Commit/grouped`, and from 2.5 to 3.1 µs for a cached `ReadBlob`. Large reads and whole clusters were not timed.
An idle disk no longer spins down. A stall of over 15 s costs a recovery and a survey, and the device cannot return without the controllers.

**Tests.** `TestHungDiskIsReportedAndReturns`, `TestHungDiskOfIdleDeviceIsFound`, `TestWatchdogDistinguishesSlowFromHungDisk`,
`TestPauseOfProcessIsNoStall`.
