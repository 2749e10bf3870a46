# `scenario chaos` passed after a node had crashed

**Found.** By a model tester, who sent SIGABRT to a node during its `old_disk` fault.

**Cause.** `CheckCrash` saw only the latest child, which the end of the fault replaced. It also ignored the exit code after SIGTERM.

**Fix.** In a scenario, `Start` retains the crash of the previous child, and exit code 2 after SIGTERM counts as a crash.
Tests that make a process exit and then start it again do not set `Options.RetainsCrashes`.

**Limit.** The shutdown after a scenario's verdict is not checked.

**Tests.** `TestRestartDoesNotHideCrash`, `TestPanicDuringStopIsCrash`.
