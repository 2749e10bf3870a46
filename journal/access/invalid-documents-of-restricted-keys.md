# Invalid documents of a restricted key escaped the rate limits

**Found by** a model tester.

**Symptom.** A key with `--bucket` sent invalid DeleteObjects documents at 17 MB/s under a limit of 1 MB/s.

**Cause.** The charge after the last decision deferred every restricted key, and an invalid request was charged only if nothing was deferred. No release had that.

**Fix.** An invalid document is charged unless the bucket's rules may deny its sender.

**Cost.** None.

**Test.** `testChargeFollowsLastDecision`.
