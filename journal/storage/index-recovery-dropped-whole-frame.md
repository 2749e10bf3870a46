# One bad block cost an index recovery a whole frame

**Found by** a model tester.

**Symptom.** With one unreadable block at the start of a large frame, `node recover-index` omitted hundreds of intact copies, and counted none as corrupt.

**Cause.** It skipped every frame whose header or operations failed their checksum.

**Fix.** It searches such a frame for operations that point into it. A copy needs no checksum of the frame, because its header is bound to its key, and its blocks and digest to both.
Deletes cannot be verified, so the sweep collects their copies. The command reports the number of damaged frames.

**Second cause.** Later runs lost 26 copies of 2 KB, because the bad block also held the operations at the end of the previous frame. Only those named the blobs.

**Second fix.** In format 5, each blob in a segment follows a label with its key and header, as in a container. The recovery takes the label or the operation.
A block that holds both also holds the blob, which lies between them. The labels are part of a frame's blob bytes, and locations are explicit,
so the fourth release reads such frames, and the format version stays. They count as live bytes, or compaction would take them for garbage.

| Option | Verdict |
|---|---|
| A second copy of the operations in the next frame | A new format, and the last frame has no successor. |
| Labels only with an `index_directory` | A device can get its flash later. |

**Cost.** 20 bytes, the key and the header for each copy between 256 bytes and 512 KiB, in the log and in the write-ahead log. A copy that an earlier release wrote
gets its label only when it is compacted. Rewriting every segment at the upgrade would cost far more than the repair of about 30 copies after a double fault.

**Tests.** `TestBadBlockCostsIndexRecoveryOnlyBlobsThatItHolds` tries each block of a segment. `TestIndexRecoveryIdentifiesRelocatedBlobByItsLabel`, and
`TestIndexRecoverySearchesPastDamagedFrames` for a blob without a label.
