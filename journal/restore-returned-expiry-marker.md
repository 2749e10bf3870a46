# A restore returned the delete marker of the expiry

Found by a model tester, by reading, and reproduced on real processes. Breaks R8. Partly fixed.

- **Symptom:** with `Days=1` and `NoncurrentDays=1`, a restore late in the retention succeeded, and all 20 keys answered 404.
- **Cause:** the `WasAdded` entry is older than the trashed version, so `dropExpiredTrash` dropped it first. The marker then looked like a client's.
- **Fix:** the entry stays while the record's trash holds the version that the marker hid.
- **Cost:** such an entry stays for up to twice `trash-retention`.
- **Test:** `TestAddedMarkerEntryIsRetainedWithHiddenVersion`.

## Open

The entry is still dropped if its retention ends before the version is trashed, or if either is in a trash page, which the state
machine cannot read. The version then returns below the marker. A permanent flag on the marker would let `--all` undo
[years of valid expiry](trash-restore.md). Test: `TestRestoreRemovesMarkerOlderThanTrashRetention`.
