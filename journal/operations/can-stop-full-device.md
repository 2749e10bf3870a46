# `can-stop` counted a full device as writable

**Found by:** A model tester.

**How it showed.** With one of five devices full, two nodes were allowed to stop. Every PUT then got 503.

**Cause.** `staysAvailable` counted each running device.

**Fix.** A device whose heartbeat reports no free byte counts neither for the quorum nor for the copies of a write. Cost: on a cluster that is too full to write, `can-stop` refuses every stop.
The same function ignored broken links between running nodes; their partitions are now unconfirmed.

**Test.** `TestTwoVotersCannotStopBesideAnImpairedOne`.
