# A suspension prolonged leases and permits

**Found.** A model tester resumed a coordinator whose monotonic clock had missed a pause. A revoked key deleted an object, and a PUT
ignored versioning. A model's reading found the same in permits, reference time and the leader's grants.

**Cause.** Go measures durations with `CLOCK_MONOTONIC`, which stops while Linux is suspended.

**Fix.** They use `Runtime.BootNow`, which reads `CLOCK_BOOTTIME`. A hypervisor that stops every clock of its guest still breaks the
assumption on clock rates.

A coordinator also checks a permit against projected cluster time, so controllers' clocks that go back do not prolong it
(`TestClocksThatGoBackProlongNoPermit`).

**Cost.** One system call for each reading, a few for each write.

**Rejected.** Also consulting the wall clock: a forward step would move reference time, and so lengthen the deadlines that the node
issues.

**Tests.** `TestSuspensionEndsCatalogLease`, `TestSuspendedLeaderGrantsNoCatalogLease`, and a case of
`TestInvalidRequestsAreRefusedLoggedAndCounted`.
