# A recent disk image voided the writes of two intact replicas

[Trusted quorums](trusted-quorum.md) replace this fix, and close its open parts.

**Found.** The simulation showed stale reads, and a model tester showed that the loss was permanent. Three primaries crash. One starts from an
image less than a second old, and the other two start 8 s later with intact disks. An overwrite, a delete and a creation stayed undone, under `ok`.

**Cause.** No reported position exposes such an image, so it and the two handoffs recovered the partition. The records of the returning replicas
then looked like proposals that were never chosen, and the coordinator superseded them with the old contents.

**Fix.** The coordinator reinstates such a record if an unclean start may have removed one of its votes.
Versions alone cannot select it, because the old contents are proposed again during the outage. So a re-proposal now stores `ContentVersion`.

**Cost.** One byte in each record, and a version in a re-proposal. After an unclean start, scans fetch the keys on which replicas disagree, and a
DELETE of an absent object writes a tombstone until the ballot has a checkpoint. A write with an unknown outcome takes effect late more often.
The first version had [four bugs that needed only crashes](reinstatement-after-crashes.md).

**Still open: reads before a holder returns.** Take primaries A, B, C and handoffs D, E, and two runs that end with a crash of all processes.

1. While D and E are cut off, A, B and C acknowledge a write, as they must with two nodes unreachable. A's disk is reverted to just before it.
2. There is no such write, and A's disk is intact. B and C are lost for good.

A, D and E start with identical disks in both. Run 2 must serve the key, because every object survives a power loss and the loss of two nodes.
So run 1 serves the same, stale value. Only a fourth durable witness of every write would tell them apart, and five nodes with two unreachable have none.

An attempt confirmed that: counting no uncleanly started disk as intact while a voter is absent made
`TestAcknowledgedObjectsSurviveCrashOfAllAndLossOfTwo` fail. `TestReadFromRecentImageWhileOtherHoldersAreDown` shows the open part.

**Still open: some writes are not reinstated.** The protocol lists them. After a restricting change, the disks equal those of a write that was never
acknowledged and must no longer take effect. That needs no disk fault, so it has precedence. A key that has changed has two acknowledged histories, and a collected blob is gone.
A move voids what former voters hold, and a checkpoint what [a single absent handoff](checkpoint-voided-write-on-handoffs.md) holds. Accepting a void record could revive an object whose tombstone was reclaimed, and
waiting for those nodes would let a dead one block its own replacement. `lost_writes_test.go` shows each case.
Records of the listing index are never reinstated, so listings omit such a write until `rebuild-index`. `TestIndexOnRecentImageWhileOtherHoldersAreDown` is expected to fail.

**Tests.** `TestWritesThatAnImageLacksAreReinstated` (64 schedules), `TestRecoveryOfOneHolderReinstatesItsWrites`,
`TestForgottenWriteDoesNotReplaceALaterOne`, `TestObjectsThatARecentImageLacksReturnWithTheOtherPrimaries`, and the simulated procedure `revert_to_recent_image`.
