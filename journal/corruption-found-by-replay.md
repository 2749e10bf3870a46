# Log replay found corrupt blobs and only logged them

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** A node started with the warning `log frame holds a corrupt blob`. The health was `ok`, and nothing replaced the copies.

**Cause.** Package `storage` had no way to report a blob to the quarantine. Compaction had the same defect for a blob that it could not read.

**Fix.** Both collect the keys. The node verifies those of the replay and stores the corrupt ones before it starts the device, which is then surveyed.
It verifies those of compaction at the daemon's next poll.

**Cost.** The blobs of a damaged frame are read once more. The keys are in memory until then, so a crash in between can leave the copy to the audit.

**Tests.** `TestCorruptionFoundByLogReplayIsRepaired` and `TestBlobThatCompactionCannotReadIsSuspect`.
