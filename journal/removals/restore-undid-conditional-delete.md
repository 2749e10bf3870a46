# `trash restore` undid a conditional DELETE

**Found.** A model tester canceled a purge of a versioned bucket, and deleted a wholly trashed key with `x-amz-if-match-size`. The DELETE got 204.
`trash restore` without `--undelete` then made the key readable. A suspended bucket, `x-amz-if-match-last-modified-time` and DeleteObjects did the same.

**Cause.** Such a DELETE of an absent key succeeded without adding a delete marker. In a bucket with versioning, that marker is the only record of the DELETE.

**Fix.** It adds the marker if the key has trash.

**Test.** `TestRestoreRespectsConditionalDeleteOfTrashedKey`.
