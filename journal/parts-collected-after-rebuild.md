# Parts were collected at once after a rebuild had lost their record

**Found by** a model, by reading. Reproduced on real processes.

**Symptom.** After `partition rebuild`, the parts of a lost multipart object were freed as garbage, without `orphan-age` or a breaker.

**Cause.** A record without the upload, or no record, counted as proof that a write had closed it.

**Fix.** A part whose upload started before a rebuild, and whose key has no write after that start, is judged like any other blob. Its fence
is charged with the bytes of all parts in the batch that it excludes.

**Rejected.** If all parts from before a rebuild were orphans, clients' deletes would trip the breakers for years.

**Limits.** A later write to the key cannot be told from one that closed the upload, so it makes the parts garbage. This is open
(`TestPartsOfLostUploadStayAfterLaterWrite`, expected to fail): a record would have to keep the IDs of its closed uploads. No fix was tried.

**Cost.** The parts of a deleted object from before a rebuild count as orphans if they outlast its tombstone.

**Tests.** `internal/domain/removal/lost_uploads_test.go`.
