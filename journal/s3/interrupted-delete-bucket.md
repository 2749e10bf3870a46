# An interrupted DeleteBucket made objects unreadable for 2 minutes

A model tester killed a node during DeleteBucket of a bucket that was never empty. Every GET got 503 until the controllers' timeout.

**Cause.** Only the deleting gateway or that timeout ended the state `deleting`, in which reads of existing objects are refused.

**Fix.** A request that meets the state cancels the deletion if its key or the first listed key has a version, and an upload does so after 5 s. A read
that the state overtakes is repeated.

**Cost.** DeleteBucket gets 409 if its check takes over 5 s beside an upload.

**Test.** `TestGateway/abandoned-deletion`.

Until the [barrier](../protocol/settlement-barrier.md), the cancellation needed the controllers. Serving the read without it was rejected, because an unacknowledged write can be chosen after the
bucket was found empty, and would be read and then vanish.

A model examined three narrower rules by reading. Each can serve a version that a successful DeleteBucket then discards:

| Serve the read if | Counterexample |
|---|---|
| the record is an original proposal, which voters refuse once they know the state `deleting` | Two of five voters hold it, and the other three show the bucket as empty. A recovery then copies it, with its version, to a third. |
| the listing has the version | The feed also delivers a record that is completed after the check. |
| the state is older than the controllers' timeout | The final change may already be in a Raft log, and commit when the controllers return. |

A safe rule needs the check itself to fence every partition's unchosen proposals durably, which is a round for each partition in every DeleteBucket.

**Attempts.** Two variants were built: serve every read, and serve a record that is over 5 s older than the state. In `TestReadDoesNotReturnVersionThatDeleteBucketMissed`,
both returned a version that DeleteBucket then discarded. A larger age fails for a longer outage. The fence was not built.

**A narrower trigger.** DeleteBucket also closed a full bucket if its listing was unavailable, or if the first listed key had just been deleted. It now scans the records
first in those cases, at the cost of a second scan of an empty bucket. Only objects that the listing lacked when DeleteBucket began can still be blocked.
`TestGateway/inconclusive-listing` shows that.
