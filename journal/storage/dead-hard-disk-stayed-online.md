# A dead hard disk stayed online

**Found by** a model tester.

**Symptom.** With an `index_directory`, a hard disk that failed every request left the health at `ok`. PUTs counted its replica, and `node can-stop` permitted two more nodes.

**Cause.** The probe's only checked call was the write of the ring's header, which had moved to the flash. Its reads ignored their errors, because they were meant to find hangs.
A device of format 4 had the same gap for its flash, and a read-only remount passed too.

**Fix.** Each probe reads both drives, and writes and syncs the file `probe` on the one without the ring. Any error but a lack of space or descriptors takes the device offline.
The probe also compares `identity.json` with what the device opened with, because the next start would fail on a damaged one.

**Cost.** One synced write of 4 KiB on each hard disk every 15 s.

**Tests.** `TestProbeFindsEitherFailedDrive`, `TestProbeFindsDamagedIdentity` and `TestProbeToleratesFullDrive`.
