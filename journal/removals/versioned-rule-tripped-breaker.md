# A steady rule in a versioned bucket tripped the breaker

Found by a model tester, by reading, and reproduced on real processes. Nothing was lost.

- **Symptom:** with `Days=14`, `NoncurrentDays=1` and uploads that grow by 1% a day from 300, the fourth day of expiry tripped `daily_limit=1212`.
- **Cause:** each object was charged three times: for the added marker, the version and the marker's removal. These stages begin on different days, so the total can more than double in a day.
- **Fix:** from cluster version 3 a removal states its stage, which the coordinator verifies with the origin of the marker. Of a day's added markers and the versions that such markers hid,
  only the larger volume counts. The scheduled removal of such a marker, once it is its key's last version, does not count. Backlogs count as before.
- **Why a wrong rule gains nothing:** a day's hidden versions, its trashed versions and the objects that it counts for the first time each stay within the limit.
  The limit of a steady rule falls from six times its daily uploads to twice, as without versioning.
- **Rejected:** exempting added markers would let a wrong rule hide a whole bucket. Exempting only the last stage leaves a day with twice the removals of the one before, so any growth trips.
- **Cost:** the versions below markers from before cluster version 3, and those markers, count in full.
- **Tests:** `TestSteadyRuleInVersionedBucketTripsNoBreaker`, `TestExpiryStagesArePlannedAndVerified`, and `versioned_expiry_test.go` of the controller's state.

## With versioning suspended

Found by a model tester, on real processes. With `Days=11` and `ExpiredObjectDeleteMarker`, 100 uploads a day tripped `daily_limit=130`. The expiry of a null
version replaces it with a marker, whose removal on the same day counted again. That removal now has `StageRemoveMarker` too. The expiry itself counts in full.
Test: the suspended cases of `TestExpiryStagesArePlannedAndVerified`.
