# A second restore made an overwritten version current

Found by a model tester, and reproduced on real processes. Broke P2. It came with [the removal of old expiry markers](restore-returned-expiry-marker.md), and was never released.

- **Symptom:** two versions of a key expired in turn, and the newer one left the trash. A restore returned the older one below the newer one's marker.
  After it had expired again, a second restore removed that marker, and GET returned the overwritten bytes.
- **Cause:** a restore takes a `NoncurrentSince` that equals a marker's timestamp as proof that the marker hid that version. `appendVersion` also wrote
  that value, for whichever version it put below the marker.
- **Fix:** `appendVersion` writes a value one microsecond lower, unless a client added the marker. So only the expiry itself writes the proof.
  Release b0d198e wrote the misleading value too, so a marker's trash entry now outlasts `trash-retention` only if the marker has `markerOriginExpiry`.
- **Cost:** a marker from before cluster version 3 stays once its own retention has ended. The restore reports it and fails.
- **Tests:** `TestRepeatedRestoreDoesNotExposeThePredecessorOfADroppedVersion`, `TestEntryOfMarkerOfUnknownOriginIsNotRetained`.
