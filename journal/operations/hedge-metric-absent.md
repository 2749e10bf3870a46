# The metric of hedged requests was absent until the first hedge

**Found by:** one run of `.ci/run` on a quiet machine.

**How it showed.** `TestRunningCluster` found no process that exported `ringstore_hedged_requests_total`.

**Cause.** A counter with labels has no series before its first use, and no request had been late.

**Fix.** One series exists from the start.
