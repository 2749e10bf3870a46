# A pause of removals made a restore revive mirrored deletes

**Found by** a model tester.

**Symptom.** After a planned switch, the runbook for the trash returned every version that clients had deleted at the other site, without `--undelete`.

**Cause.** [An earlier fix](trash-restore-at-two-sites.md) took any pause or tripped breaker at a primary for a failover away from unintended deletes. But that runbook begins with a pause, and a wrong rule trips a breaker.

**Fix.** The failover itself records which trip it answers, in `Link.TrippedAt`. A second tester showed that a planned switch did so too, so the command now names itself. Only until that breaker is reset did a restore undo mirrored deletes. It [now fails instead](restore-guessed-intent-of-deletes.md).

**Rejected.** Requiring `--undelete` always. The published runbook for a tripped breaker would then restore nothing, and its next step lets the trash expire.

**Cost.** A failover during a mere pause, or below cluster version 5, needs `--undelete`.

**Test.** `TestRestoreKeepsMirroredDeletesIfRemovalsStopAfterSwitch`.
