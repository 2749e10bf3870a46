# A disk whose reads hung kept its coordinators

**Found.** By a model's reading of the code. A model tester then saw up to a fifth of all PUTs fail after 20 s.

**Cause.** A coordinator checked its disk with an empty commit, which finishes while reads hang.

**Fix.** A device whose reads have made no progress for about 500 ms refuses to be named as coordinator, so the next lookup of an overdue
write makes another primary take over.

**Cost.** A read that slow can cause a takeover.

**Tests.** `TestCoordinatorYieldsIfOnlyReadsHang`.

## Writes that were refused at once

**Found.** By a model that reran the tester's script: up to 6% of the PUTs got 503 at once, with about 80 accepts waiting on the device.

**Cause.** Beyond `maxDelayedAcceptCount`, a coordinator whose records were cached refused its own accept with `rpc.CodeOverloaded`.
The gateway keeps its coordinator after that code, and no write became overdue, so it made no lookup.

**Fix.** While its reads are delayed, a coordinator answers such a write with `rpc.CodeNotLeader`.

**Cost.** If the reads of all primaries are delayed, the write is retried for up to 20 s before it gets 503.

**Tests.** `TestCoordinatorYieldsIfItRefusesItsOwnAccept`.
