# An obsolete write was completed while its predecessor was on a stopped node

**Found** by a model tester, on five real nodes. A failed PUT was proven obsolete, one primary was stopped, and the disks of another and of a handoff were replaced.
The PUT then replaced an acknowledged null version.

**Cause.** `dropProposal` waited only if the silent voters could complete a quorum. A disproved proposal needs only [one voter with its predecessor](../../docs/unchosen-proposals.md).

**Fix.** A disproved proposal waits for any silent voter. The conditions for dropping one are unchanged.

**Rerun.** The key answered 503 until the primary returned, and then the acknowledged version.

**Cost.** That key answers 503 for longer. If the proposal's disk is lost meanwhile too, three voters have lost the key, and it needs a rebuild.

**Test.** `TestObsoleteProposalWaitsForOneSilentVoter`.
