# After a step back, `headroom` kept a full device from deleting

**Found by** a model tester.

**Symptom.** Upgraded nodes filled their disks and went back to the fourth release. Half of the deletes then got `SlowDown`.

**Cause.** That release does not know the file `headroom`, so it could not use its space for the compactions of the index.

**Fix.** The file grows only from cluster version 5, from which no process can go back.

**Cost.** Until that version is active, another program can take the headroom, as in the fourth release.

**Test.** `TestDeferredHeadroomIsNotAllocated`.
