# Restoring the trash of 20e8039 revived a deleted key

**Found by** a model's reading of the code; a model tester reproduced it.

**Symptom.** Under 20e8039 a key expired, and a client deleted it 2 s later. After the upgrade, `trash restore` brought it back. A key that an expiry had given a delete marker stayed deleted, and the command reported success.

**Cause.** Format 1 records neither the DELETE of a trashed version nor the origin of a marker. The restore guessed from the time of the last write.

**Fix.** A version returns only if the record's history has every write since its removal, and the removals account for all that could be a DELETE. The command names every other key, and
each recent marker that no client provably added, and fails.

**Cost.** Old trash of a key that was written later, or lost several versions, usually needs `--undelete`.

**Tests.** `TestRestoreOfFormatVersion1`, which replaces a test of the guess, and `TestDeleteMarkerOfFormatVersion1IsReportedUnlessClientAddedIt`.
