# The dates of two clocks decided whether a deleted null version returned

**Found by** a model's review of the code.

**Symptom.** With the source ahead, a run brought back an object that a client had deleted here. With the source behind, it skipped a newer one without a finding.

**Cause.** The mark held the local time of the DELETE, which was compared with the source's date.

**Fix.** No null version arrives after such a DELETE. It is `conflicting` if the source has replaced the one that was imported, or dates it over 15 minutes later, and otherwise `deleted_here`.

**Cost.** An object that the source writes after a DELETE here must be copied by a client. A [later fix](null-version-after-delete.md) reports it within those 15 minutes too.

**Test.** `TestDeleteOfNullVersionCoversClockAhead` and `TestImportOfNullVersionYieldsToClients`.
