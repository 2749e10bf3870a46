# A restore returned the delete marker of the expiry

Found by a model tester, by reading, and reproduced on real processes.

- **Symptom:** with `Days=1` and `NoncurrentDays=1`, a restore late in the retention succeeded, and all 20 keys answered 404.
- **Cause:** the `WasAdded` entry is older than the trashed version, so `dropExpiredTrash` dropped it first. The marker then looked like a client's.
- **Fix:** the entry stays while the record's trash holds the version that the marker hid.
- **Cost:** such an entry stays for up to twice `trash-retention`.
- **Test:** `TestAddedMarkerEntryIsRetainedWithHiddenVersion`.

## A marker whose entry is gone

- **Symptom:** the entry was still dropped if its retention ended before the version expired, or if either was in a trash page. The restore succeeded, and the key answered 404.
- **Fix:** from cluster version 3 a marker records whether a client or an expiry added it. A restore that returns the expired version below a current marker of an expiry
  removes that marker. If a rule would add it again, or the marker is older than cluster version 3, the command says so and fails.
- **Rejected:** removing every such marker would let `--all` undo [years of valid expiry](trash-restore.md). After a purge the marker stays too.
- **Cost:** one byte in each descriptor. A client's marker from before the upgrade is reported too.
- **Tests:** `marker_origin_test.go`.

## The first fix exposed an overwritten version

Found by a model, by reading. With versioning suspended, an expiry replaces the current null version with its marker. If the version before that expired later, the
marker's entry outlived the null version, and a restore made the overwritten version current. The entry now goes with the null version.
The case after that is in [another file](second-restore-exposed-old-version.md).
Test: `TestRestoreDoesNotExposeThePredecessorOfADroppedNullVersion`.
