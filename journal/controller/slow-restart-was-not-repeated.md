# A device stayed offline if its disk was slow during its start

**Found by** a model tester. A hung disk answered again, but took 10 s for each write while its restart stored the incarnation.

**Cause.** The start timed out after 15 s. The disk made progress, so the watchdog reported no stall, and only a stall scheduled a restart.

**Fix.** A start that times out is repeated once the device has closed, also at the start of the node. Each attempt costs a catalog revision.

**Test.** `TestDeviceRestartsAfterTimeoutOfItsStart`.
