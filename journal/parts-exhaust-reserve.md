# Open: parts use up the reserve of a full listing shard

**Found by** a model tester, in 2 of 2 runs.

**Symptom.** With the shard's three primaries full, about 15,700 UploadPart requests with 1,000-byte names exhausted their reserves. Listings and 9% to 13% of the deletes then got 503.

**Cause.** By reading, `needsIndexSpace` omits `CountPart`. No fix was tried.

**Test.** `TestPartNeedsIndexSpace` shows only that omission, not the exhausted reserve.
