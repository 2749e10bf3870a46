# A barrier never passed, because its coordinator joined the wrong ranges

- **Found by** a model, when an unrelated request changed the schedule of an existing test. Without that change, 25 of 120 runs with other seeds failed too.
- **Symptom.** After 80 ballots without a checkpoint, a restricting change timed out although a quorum was up.
- **Cause.** `joinRanges` chose the lowest ranges. Those below an obsolete proposal are taken from an earlier settlement and never listed again, so their number stayed the same.
- **Fix.** It joins only the ranges above that proposal. None of the 120 runs fails.
- **Cost.** None. By reading, 48 or more stored ranges below such a proposal still block the barrier until the proposal is superseded.
- **Test.** `TestSettlementAboveObsoleteProposalKeepsEarlierRanges`.
