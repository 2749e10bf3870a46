# `removals log` was "complete" after a disk replacement

**Found by** a model, by reading. Reproduced on real processes.

**Cause.** Only trimming recorded a start of the log, on the disk itself. A detached disk was ignored once it was removed from the rings.

**Fix.** The `log` job records the time after each start with an empty, old or damaged disk, with the incarnation that it covers in a key that earlier
releases ignore. Until then the log is complete only from the present. A retired disk limits the log to the time at which it went offline.

**Cost.** A loss before this release is dated at the upgrade.

**Tests.** `internal/domain/removal/log_loss_test.go`.
