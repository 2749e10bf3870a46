# Parts were collected at once after a rebuild had lost their record

**Found by** a model, by reading. Reproduced on real processes.

**Symptom.** After `partition rebuild`, the parts of a lost multipart object were freed as garbage, without `orphan-age` or a breaker.

**Cause.** A record without the upload, or no record, counted as proof that a write had closed it.

**Fix.** An unreferenced part whose upload started before a rebuild is an orphan. Its fence is charged with the bytes of all parts in the batch that it excludes.
A fence that clients' writes have raised replaces neither `orphan-age` nor the permit. An abort, a deletion or an emptied trash reports the upload's ID among
its retired blobs, and only that report makes such parts garbage. A Complete reports none, because the rebuild may lose its record.
On 12 real nodes, a PUT to the lost key caused 8 removal log entries within a minute before the fix, and none after it.

**Failed attempt.** The first fix took any later write to the key as proof that the upload was closed.

**Rejected.** If all parts from before a rebuild were orphans, clients' deletes would trip the breakers for years. Keeping the IDs of closed uploads in the record changes its format.

**Cost.** Deleted parts from before a rebuild count as orphans if their holder lacks the report: after a restart, if a sweep is first, or if the trash was paged.
So do the unused parts of an upload that spans a rebuild. The breakers can count a lost part twice.

**Tests.** `internal/domain/removal/lost_uploads_test.go`.
