# A failback returned a version that was current at neither site

**Found by** a model tester.

**Symptom.** Both sites had a version below the marker of an expired overwrite. After a failover the new primary's rule removed both. The failback fetched the version, and both sites served it. The fourth release did not.

**Cause.** A version returned if only the markers of expiries followed it at the old site, as if they had hidden this version and would all be declined.

**Fix.** That case is deleted: the version must be the current one there.

**Rejected.** Counting only the markers that have arrived. One that has not can hide an expired overwrite too.

**Cost.** A version that the new primary has expired, and that a rule of the old site has hidden, stays in the trash of both.

**Test.** `TestFailbackReturnsNoVersionThatIsHiddenAtFormerPrimary` and `TestHeadOfDividedHistoryNamesLaterExpiry`.
