# A source's late clock shortened lifecycle ages

**Found by** the models that fixed [the same mistake for locks](lock-under-foreign-clock.md). Another model reproduced it on two real clusters.

**Symptom.** The source's clock is 3 days behind. A version that it had just written was due at once under a rule of one day, after `finish` or a failover.

**Cause.** An age started at the source's `LastModified`. Only a lock stored the offset between the two clocks.

**Fix.** A node reads the source's clock with HeadBucket, and stores by how much the date overstates the age there. The offset also delays the noncurrent age of the version below,
and passes on to a further site. A ringstore source states its cluster time and its gaps, which also covers clocks that were corrected before the transfer.

**Rejected.** Counting ages from the arrival: an import would restart the age of every object.

**Cost.** At most one request a second from each node, while it transfers versions that are over 5 s old. A noncurrent age keeps the larger offset of the version and its successor.
Versions from before cluster version 5 get none.

**No fix is possible** for another store whose clock was corrected before the transfer. Take one that wrote a version 3 days ago, and one that wrote it now with a clock 3 days behind and
then corrected that. Both answer every request with the same bytes, and only the first version is due.

**Tests.** `TestLateSourceClockShortensNoAge`, `TestLateDateOfSuccessorShortensNoNoncurrentAge`, `TestAgeOffsetPassesToTheNextStore` and `TestImportStoresOffsetOfLateSource`.
`TestClockThatWasCorrectedBeforeTheTransferShortensNoAge` is expected to fail.
