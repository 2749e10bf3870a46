# Repair retried every lost object every 32 s

**Found by** a model tester, who deleted the container files of 20 objects and read the daemons' logs. Each attempt asks every device of the cluster, and logs an error for each object.

**Cause.** The [shorter delay for slow holders](long-retry-delay-after-slow-holder.md) took every `CodeUnavailable` for a timeout. The repair of a lost object fails with that code too.

**Fix.** That code counts only if the page was unreadable, or one of its objects is neither complete nor lost. It has no cost.

**Test.** `TestLostObjectKeepsLongRetryDelays`.
