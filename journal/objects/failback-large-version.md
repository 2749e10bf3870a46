# A failback never ended for a large version below newer ones

**Found by** a model tester.

**Symptom.** A version above 1 MiB whose position lay in a page failed with `NeedsPromotion` in every attempt.

**Cause.** A streamed write has one attempt, and only buffered writes answered that refusal.

**Fix.** A streamed import attaches the newer versions after its upload, before its commit.

**Cost.** One more read for each streamed import.

**Test.** `TestStreamedVersionIsImportedBelowPages`.
