# A disk whose reads hung kept its coordinators

**Found.** By a model's reading of the code. A model tester then saw up to a fifth of all PUTs fail after 20 s.

**Cause.** A coordinator checked its disk with an empty commit, which finishes while reads hang.

**Fix.** A device whose reads have made no progress for about 500 ms refuses to be named as coordinator, so the next lookup of an overdue
write makes another primary take over.

**Cost.** A read that slow can cause a takeover.

**Tests.** `TestCoordinatorYieldsIfOnlyReadsHang`.
