# A slow small PUT and a repeated Complete counted lost copies

**Found by** a model, by reading. Both showed in the simulation. On real processes only the Complete did: it got 200 with one live replica.

**Cause.** The replicas of a small hot blob are the votes for its record. Nothing confirmed them after the wait for the listing index, or when a retry
found the write applied. A repeated CompleteMultipartUpload checked no copies, although the first may have failed for lack of them.

**Fix.** After a commit of over 500 ms, the gateway asks a quorum for the replicas. Without one, it reads the record, and replaces the copies unless the
version has been replaced. A repeated Complete does the same for the manifest and all parts. A failure gives 503 `ServiceUnavailable`.

**Rejected.** A survey in place of the quorum round waits 1 s for a hung primary, and asks the whole cluster for a blob that its proposal has omitted.

**Cost.** Three more requests for a small hot PUT of over 500 ms, and a survey for a repeated Complete.

**Regression.** A model tester got 503 for 35 of 48 slow overwrites of a key with paged versions, while versioning was suspended. A version that was absent
from the record was assumed to be in a page, so the gateway searched for a blob that its proposal had omitted. A null version is never in a page,
and now counts as replaced.

**Tests.** `internal/domain/object/inline_replicas_test.go`, `TestRepeatedCompleteNeedsWriteRule`. `internal/replication/blob/receipt_confirmation_test.go`
covers four earlier checks of `RefreshReceipts`.
