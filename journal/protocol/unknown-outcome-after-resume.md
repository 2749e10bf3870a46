# A PUT got 503 just after two paused nodes resumed

**Found by** one run of `TestServiceContinuesWithoutTwoNodes` on a busy machine.

**Symptom.** "The record no longer shows whether write_id was applied."

**Cause.** A retry is undecidable if its first attempt named a version from over 30 s ago. A model's reading found two ways to that; the log does not show which one occurred.
A coordinator proposed under a ballot that had long been replaced. And a resumed gateway took the sequence number in a reply from before its pause for a recent one.

**Fix.** A coordinator without a chosen proposal for 15 s confirms its ballot before it proposes a write. A sequence number has the time of its request.

**Cost.** One more round trip, without a sync, for a write to a partition that has had none for 15 s. It is the same round in which most writes read their record from a quorum; a separate one failed `TestConfirmedWritesShareCheckpointsAndNeedNoSurvey`.

**Tests.** `TestWriteThroughLongReplacedCoordinatorSucceeds` and `TestReplyFromBeforePauseGivesNoRecentVersion`.
