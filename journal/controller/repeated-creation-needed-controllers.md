# rclone could not upload a file without controllers

**Found by** a model tester, also on the second release.

**Symptom.** With two of three controllers down, `rclone copy FILE` got 503 until it was stopped.

**Cause.** rclone sends CreateBucket first, and the gateway asked the controllers even if the tenant had that bucket.

**Fix.** The gateway confirms its catalog as for HeadBucket, and answers from it if the bucket is still active.

**Test.** `TestGateway/repeated-creation`, also with a catalog from before a DeleteBucket. The tester's script passes.
