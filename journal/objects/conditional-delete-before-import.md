# An import revived a version after a conditional DELETE

**Found by** a model tester.

**Symptom.** A DELETE with `If-Match` of a version that had not arrived got 204, and the next run imported it.

**Cause.** The conditions could not be evaluated, so no mark was written, but the request succeeded.

**Fix.** It gets `InvalidBucketState`, unless the mark shows an earlier DELETE of that version.

**Cost.** In a replicated bucket, that answer is permanent for a version that has never existed.

**Test.** `TestDeleteOfAbsentVersionIsRememberedOrRefused`.
