# A steady rule in a versioned bucket trips the breaker (open)

Found by a model tester, by reading, and reproduced once on real processes. Breaks R11. Nothing is lost.

- **Symptom:** with `Days=14`, `NoncurrentDays=1` and uploads that grow by 1% a day from 300, the fourth day of expiry tripped `daily_limit=1212`. Constant uploads passed.
- **Cause:** each object is charged three times: for the added marker, the version and the marker's removal. These stages begin on different days, so the total can more than double in a day.
- **Not attempted:** exempting added markers would let a wrong rule hide a whole bucket, and a higher `peakFactor` raises the limit for real data. Exempting only the removal of a key's last marker needs a new statement in the removal that the coordinator verifies.
- **Test:** `TestSteadyVersionedExpiryTripsNoBreaker`, expected to fail. It models the charges, so a fix in the daemon must change them.
