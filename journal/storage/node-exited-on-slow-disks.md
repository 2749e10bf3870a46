# A node exited if all its disks were slow at its start

**Found by** a model's reading of the code, and reproduced in the test.

**Cause.** An opening without progress for 15 s was abandoned, so that the other devices could serve. With no other device, the node then exited.

**Fix.** An opening is abandoned only once another device has opened or the process is told to stop. Until then the node logs the directories every 15 s.

**Cost.** A node whose disks all hang stays running without being ready.

**Tests.** `TestNodeWaitsForItsOnlyDisk`, and for the later steps of a start `TestInitialStartIsRepeatedUntilOnlyDiskAnswers` and `TestLossAcknowledgementWaitsForOnlyDisk`.
