# Deleted buckets used up `tenant-catalog-bytes`

**Found by** a model tester. At 64 KiB, 282 cycles of CreateBucket and DeleteBucket blocked CreateBucket and PutPublicAccessBlock for good.

**Cause.** The entry of a deleted bucket is permanent, and counted against every change.

**Fix.** From cluster version 3, those entries count only against CreateBucket. A tenant's share is then at most twice the setting.

**Open.** CreateBucket still fails after about 100,000 deletions at the default. Not counting the entries lets one tenant exhaust the memory of every
process. Dropping them removes the only evidence on which a returning node collects the bucket's data, and on which a restore merges catalogs.
A compact set of finished IDs would still grow, because IDs have random gaps. Neither was implemented.

**Tests.** `TestDeletedBucketsTakeNoSpaceFromDocuments`; `TestTenantCreatesBucketAfterManyDeletions` is expected to fail.
