# Deleted buckets used up `tenant-catalog-bytes`

**Found by** a model tester. At 64 KiB, 282 cycles of CreateBucket and DeleteBucket blocked CreateBucket and PutPublicAccessBlock for good.

**Cause.** The entry of a deleted bucket is permanent, and counted against every change.

**Fix.** From cluster version 3, those entries count only against CreateBucket. A tenant's share is then at most twice the setting.

**Open.** CreateBucket still fails after about 100,000 deletions at the default. Not counting the entries lets one tenant exhaust the memory of every
process. Dropping them removes the only evidence on which a returning node collects the bucket's data, and on which a restore merges catalogs.
A compact set of finished IDs would still grow, because IDs have random gaps.

**Failed attempt.** At the limit, CreateBucket evicted the tenant's oldest deleted entry, if that was older than the retention periods and no device was down.
On real processes, with the daemons stopped between the deletion and the eviction, the bucket's 96 MiB of blobs were still there 100 s after their return, and
`status` said `ok`. Without the eviction they were collected in 5 s. An absent ID counts as [dropped by a restore](../removals/records-of-dropped-buckets.md), whose data is kept.
A safe eviction needs a report from every device that it holds nothing of the bucket, and no such report exists.

**Second attempt, withheld.** At the limit, CreateBucket replaced the tenant's oldest finished entries by runs of equally spaced IDs that the catalog had issued, and `FindBucket` answered for those
with a deleted bucket. After the first eviction, a leader kept one random step between IDs for its term, so that its buckets shared a run of 40 bytes.
On real processes with a limit of 8 KiB, 60 more buckets were created after the first refusal, and the blobs of an evicted bucket were collected once the daemons returned.
It was not merged, for three reasons. A mistake in a run would remove the data of a dropped bucket. A leader that resumes from a snapshot of its memory would repeat a lost bucket's ID.
And a queued event needs the name of its bucket, so the entries of buckets with notification rules still stayed. Raising the setting has none of these risks.

**Tests.** `TestDeletedBucketsTakeNoSpaceFromDocuments`; `TestTenantCreatesBucketAfterManyDeletions` is expected to fail.
