# Stopped clocks prolonged the catalog lease

**Found by** a model, by reading, and shown only in the simulation. It was the remainder of [a suspension's effect](suspended-host-lease.md).

**Symptom.** A hypervisor stops all clocks of a coordinator while a key is revoked. Within 3 s of its resumption, a write with that key arrives through a gateway that also lacks
the revocation. The voters refused it, and it had an unknown outcome. With two of five voters down, it took effect.

**Cause.** The lease let the coordinator store the proposal before any other voter had checked it. It and the two silent voters were a quorum that may have chosen it.

**Fix.** `applyUpdates` always calls `confirmAccesses`.

**Rejected.** Trusting the lease while a quorum is unsuspected and has recently confirmed the revision. After such a pause, all local state and all ages are those
from before it. So any sound rule needs a reply to a request that follows the write.

**Cost.** One round trip for each write, and one for each tenant and revision of a shared proposal. In three pairs of runs on a busy machine, sequential hot PUTs of 4 KiB
took up to 26% more of the nodes' CPU, and typically 0.25 ms more at a median of 1.6 ms.

**The first attempt** was dropped because two fault tests failed. Both showed other bugs:

- `TestHandoverWaitsForBrieflyUnreachableCoordinator`: a lost request delayed the handover until the former coordinator had [dropped an unread hint](../listing/hint-dropped-under-overload.md).
  Without the new round, 19 of 40 seeds failed too. None fails now.
- `TestFaultOfOneNodeCausesNoLastingWait/hung_disk_cold`: a hung disk answers reads under ballots that it has promised, and none under later ones. The frequent answers to the new round
  cleared its mark as slow, so other rounds waited 10 ms for their hedge, in 3 of 8 seeds. Nodes without a lease already sent that round. A round under a ballot now also
  treats a device as slow if its accepts are. A separate hedge for the new round only moved the delay to PUTs.

**Still under the lease.** A gateway's denials, and the decisions on proposals that were made before the change.

**Test.** `TestWriteUnderCatalogLeaseOfStoppedClock`. Three tests scripted a write without the round, and keep their assertions:
`TestWriteAuthorizedBeforeRestrictingChangeIsNotCompleted` publishes its change after it, `TestCoordinatorFindsProposalOfBucketThatItLacks` drops it at one node,
and `TestCoordinatorConfirmsItsBallotAfterSuspension` does not count it.
