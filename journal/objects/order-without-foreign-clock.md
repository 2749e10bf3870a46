# Another cluster's clock decided the order of versions

**Found by** a model tester.

**Symptom.** With the source 120 s ahead, an import or a failback put an older version above a later PUT or DELETE. A DELETE of a version that had not arrived was forgotten. After a correction of the primary's clock, the replica skipped the DELETE of a null version.

**Cause.** `Descriptor.Timestamp` is both the ID and the position, and came from the other clock. Three more checks compared dates of two clocks.

**Fix.** A version lies between its neighbors in the source's list, and below every local write that the source did not provably have. If its ID expresses another position, it is
**relocated**: the ID moves to `Source.ID`, as for another store. The mark counts relocations, so only the requests of such keys search for an ID. The coordinator refuses a position
above a write that the planner has not read.

A future ID is remembered, up to 64 in a key, and refused beyond that. A replicated bucket gets no new null version, so a mirrored DELETE of one needs no date.

**Failed attempts.** The simulation found three faults in the first version. A version kept its date 1 µs below a client's write, which left no room for the next. Two local writes under a future date were 2 µs apart.
A relocated version took the position of a trash entry. Positions now leave room, and consider the trash.

**Cost.** A version that the source or the former primary wrote later than a client here is noncurrent too. Below about 100 such writes it is a conflict.
On a key with a relocated version, a write by ID takes a second round, and a request by ID can read all pages. Before cluster version 5, a version that needs relocation is a conflict.

**Test.** `TestVersionFromClockAheadStaysBelowClientWrites`, `TestRelocatedVersionKeepsItsID`, `TestClientWriteDuringTransferStaysCurrent`, `TestFailbackKeepsLaterWritesAboveClockAhead`, `TestDeleteOfAbsentVersionIsRememberedOrRefused` and `TestMirroredDeletionOfNullVersionIgnoresDates`.
