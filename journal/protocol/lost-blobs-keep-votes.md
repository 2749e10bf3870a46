# One lost blob voided all votes of its device

**Found by** a model tester.

**Symptom.** Three nodes each had a short blob file or segment, of different objects or only of deleted ones. After their next restart, every partition had lost its quorum.

**Cause.** `Open` set the same flag for a missing blob as for a cut log, and the node reported both as a damaged disk. No record was lost.

**Fix.** The header of the write-ahead log has a second bit for lost blobs. With only that bit, the node starts the device as after a crash: its receipts are void
and its partitions are surveyed, but its votes count. Earlier releases read either bit as a loss of data, so the format version stays.

**Cost.** None.

**Tests.** `TestShortBlobFileDoesNotVoidVotes` and `TestLossOfBlobsIsDistinguishedFromLossOfBatches`.
