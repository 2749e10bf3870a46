# Slow downloads made a gateway refuse another tenant's listings

**Found by** a model tester. While one tenant read 64 cold objects at 400 KB/s, two thirds of another tenant's listings on 580 connections got `SlowDown`. Without the downloads, none did.

**Cause.** The downloads held 1.5 GiB, so fewer listings ran at once and over 512 waited, which counts as an overload.
[The exemption for stalled transfers](listings-reset-slow-uploads.md) did not apply, because these made progress.

**Fix.** The 512 exclude the tenant's waiting requests that would fit into the memory of other tenants' transfers.

**Failed attempt.** Counting only the transfers that were in a read or write at that instant left 12 refusals in one of three runs.

**Cost.** The queue can be longer by those requests. They still wait for the downloads' memory, and are refused once that takes 10 s.

**Test.** `TestClaimsDisplacedBySlowTransfersAreNoOverload`. The tester's script had over 23,000 refusals before, and none in four runs after.
