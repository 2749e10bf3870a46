# A relayed handover was skipped under overload

- **Found by** a model, by reading. The simulation confirmed it: with the links to a former coordinator cut, a page omitted an acknowledged key.
  It was not shown on real processes.
- **Cause.** Every error of a relay counted as silence of the primary, also a refusal for overload by either of them. And the last attempt, which starts after
  the 5 s, gave its relay an expired deadline, so one lost request ended all relaying.
- **Fix.** A refusal for overload restarts the 5 s, as it does without a relay. The last relay has its own timeout. A relay that suspects the
  primary reports silence, because its full send queue to a dead peer is also an overload.
- **Failed attempt.** Giving every relay 3 s let a lost request delay the last attempt beyond the 6 s for which the primary keeps its hints.
- **Cost.** While a primary is dead but not marked down, and another voter refuses requests, the first page of a new session gets 503.
- **Tests.** `TestRelayedHandoverWaitsDuringOverload`, `TestRelayedHandoverRetriesAfterLostRequest`, `TestHandoverSkipsFailedPrimaryWithFullSendQueues`.
