# A restore revived a null version that was deleted by its internal ID

Found by a model tester, by reading, and reproduced on real processes.

- **Symptom:** after a cancelled purge, a client deleted a trashed null version with the ID from `NextVersionIdMarker`. `trash restore` returned it without `--undelete`.
- **Cause:** the DELETE is noted in `DeletedRanges`, but `planBelow` checked only `NullReplacedAt` for null versions.
- **Fix:** it checks both.
- **Cost:** merged ranges, after over 64 deletes, can now cover a null version too.
- **Test:** `TestRestoreRespectsDeleteOfNullVersionByInternalID`.
