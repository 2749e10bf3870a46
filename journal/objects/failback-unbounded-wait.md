# A failback could leave both sites read-only without end

**Found by** a model that reviewed the code.

**Symptom.** A fault in an unrelated bucket kept the last step waiting, while no site took writes.

**Cause.** The barrier covered both rings, began only after the fence, and had no timeout.

**Fix.** It covers only the ring of the bucket, and runs once before the fence. Each wait fails with its cause after a minute of errors without progress. A switch that fails makes the other site the primary again.

**Cost.** A fault of another bucket or target in the same ring still fails the command. The write outage is then about a minute.

**Test.** `TestFailbackCommand` shows the return of the role, for a refused delete. No test stalls the barrier itself.
