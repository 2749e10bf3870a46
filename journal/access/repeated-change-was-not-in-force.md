# A repeated catalog change succeeded before it was in force

**Found by** a model, while it fixed [stale answers](stale-catalog-answers.md).

**Symptom.** With three of five nodes paused, CreateBucket got 503 and its repetition 200. Once only those three ran, ListBuckets omitted the bucket.

**Cause.** The repetition found the bucket and changed nothing, so it did not wait until every quorum knew it.

**Fix.** From cluster version 3, a gateway creates a bucket with a pending document. The leader removes it once the creation is in force. While it exists,
a repetition goes to the leader and waits too. Afterwards a repetition [needs no controllers](../controller/repeated-creation-needed-controllers.md).

| Other repeated request | Finding |
|---|---|
| A bucket's first upload with a shared ACL | The same mistake: a repeated or concurrent upload did not wait for `shared-versions`, without which a gateway denies the grantee. That document is now pending at first. |
| `purge order --bucket --allow` | The same mistake. It now waits. |
| A configuration PUT or DELETE, a quota, the revocation of an identity | Each commits a new revision and waits. |
| `key revoke` | It waits again. |
| `purge cancel`, `purge order` without `--allow` | Unchanged. They fail with "is already", which does not say whether the first is in force. |
| DeleteBucket | Unchanged. It gets 404 once the deletion is committed. Every quorum refuses writes by then, but a cut-off one can still list the bucket. |

**Rejected.** Asking the nodes for their revisions. One unavailable partition would then refuse every repetition, and so every upload by rclone.

**Cost.** A second catalog revision: the median of 21 creations rose from 16 to 26 ms on a busy machine. While some partition has a quorum that is down
or cut from the controllers, these requests get 503 on every attempt, not only on the first.

**Tests.** `TestRepeatedChangesThatQuorumMisses` and `TestGateway/pending-documents`. On real processes the repetition now gets 503, and 200 once the nodes run.
