# A test restored a hook without waiting for its reader

**Found by:** the race detector in CI.

**How it showed.** `TestStartWaitsForSpaceInStateDirectory` failed in 12 of 100 runs with `-race`. Three full local runs had passed.

**Cause.** The test restored `syncFile` inside its `synctest` bubble, after a sleep. A sleep does not order the probe goroutine's read before that write.

**Fix.** The hook is restored after the bubble has ended, also in `TestNodeSendsNoHeartbeatWhileStateDirectoryFails`. The assertions are unchanged. 300 of 300 runs pass.
