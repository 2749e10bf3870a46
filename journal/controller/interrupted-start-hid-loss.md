# A restore hid the loss of a disk whose start was interrupted

**Found.** A model, by reading. In the simulation, two emptied voters reported intact replicas after a restore. It was not shown on real processes.

**Cause.** A disk stored its new incarnation, and its loss only after the controllers had confirmed that start. If the node stopped between the two and a restore discarded the start,
neither the catalog nor the disk knew of the loss, and the disk's position was above the recorded one.

**Fix.** The batch that stores the incarnation also marks it as that of a loss. Earlier releases ignore the key.

**Test.** `TestEmptiedVotersReportLostDataAfterARestoreDiscardsTheirInterruptedStart`.
