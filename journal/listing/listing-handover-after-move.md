# A second ballot after a move skipped the listing handover

- **Found by** a model's reading of the code. A listing could omit acknowledged keys until their Feeders sent them again.
- **Cause.** Only the first coordinator after a move knew of a device that had left the list, and only of the one with the highest ballot.
- **Fix.** Every replica remembers the primaries of a joint placement for a minute, and a session asks them all.
  [The longer wait](listing-handover-after-connection-reset.md) covers false suspicions, and [a later fix](former-primary-forgotten-before-handover.md) removed the minute.
- **Cost.** Up to three more requests at the start of a session.
- **Test.** `TestHandoverSurvivesBallotWithoutSessionAfterMove`.
