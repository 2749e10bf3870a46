# Log replay found corrupt blobs and only logged them

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** A node started with the warning `log frame holds a corrupt blob`. The health was `ok`, and nothing replaced the copies.

**Cause.** Package `storage` had no way to report a blob to the quarantine. Compaction had the same defect for a blob that it could not read.

**Fix.** Both collect the keys. The node verifies those of the replay and stores the corrupt ones before it starts the device, which is then surveyed.
It verifies those of compaction at the daemon's next poll.

**Cost.** The blobs of a damaged frame are read once more.

**A crash in between.** A model's reading showed that a flush of the index and a crash lost the keys of the replay. `Open` now writes them to `suspects.json`
before any flush, and the node deletes that once the quarantine is stored. A loss flag would not do: its survey reads no blob bytes. If the file cannot be
written, the device opens all the same. A crash then leaves the copy to the audit, as it does with the keys of compaction.

**Tests.** `TestSuspectsOfReplaySurviveUntilAcknowledged`, `TestCorruptionFoundByLogReplayIsRepaired` and `TestBlobThatCompactionCannotReadIsSuspect`.
