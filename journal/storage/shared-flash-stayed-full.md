# A shared flash drive filled up and stayed full

**Found by** a model tester.

**Symptom.** Twelve devices shared a flash of 64 MiB. Ordinary PUTs took its last byte, and writes were still refused after all objects were deleted and the nodes restarted.

**Cause.** Each device left room for only its own tables and write buffer. The flushes of all buffers exceeded the reserve, and no compaction could start.

**Fix.** A node's devices add up their tables and buffers for each filesystem in an `IndexPool`, and each leaves the headroom of the sum. That headroom is also what deletes use.
The sum decides too whether a full device compacts its deletions, since many small indexes can fill a drive together.

**Cost.** A shared flash holds up to 2 GiB less. Two node processes on one flash still count only their own devices.

**Test.** `TestDevicesLeaveSpaceForAllIndexesOfTheirFilesystem`.
