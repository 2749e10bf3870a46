# Reinstatement gave wrong answers after crashes alone

A write that only its coordinator has stored looks like a [forgotten one](recent-disk-image.md) once the other voters have crashed.
A model tester found the first case below on a real cluster. Models found the others by reading, and Go tests reproduce them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A retried PUT applied twice, and the version that clients had read vanished. | Descent compared write IDs, so the second attempt counted as a descendant of the first. | It also compares their versions. | `TestSecondAttemptOfAWriteDoesNotReplaceTheFirst` |
| A write took effect after a chosen fence had excluded its blob, which may then be collected. | Raising a fence adds no write, so a sibling counted as a descendant. | A descendant needs every fence of the chosen record. | `TestWriteIsNotReinstatedPastAFence` |
| A failed PUT appeared after a successful DELETE. | The DELETE of an absent object wrote nothing before a voter's first unclean start. | It writes until the ballot has a checkpoint. | `TestDeleteBeforeTheFirstUncleanStartSupersedesAFailedWrite` |
| A failed write took effect after a revocation. | The check preceded the blob survey. Without a catalog lease, a quorum confirmed only the bucket's owner. | The check is repeated, and covers every tenant. | `TestRevocationDuringTheBlobSurveyPreventsReinstatement` |

**Cost.** Until the first checkpoint of a ballot, a DELETE of an absent object writes a tombstone, also in a cluster that has never crashed.
A coordinator without a catalog lease needs [one more round](../access/revision-confirmation-per-tenant.md) to reinstate a write.

**Not bugs.** A read or a refused conditional write that saw the old value stays linearizable: the write with the unknown outcome follows it.
