# One bad block cost an index recovery a whole frame

**Found by** a model tester.

**Symptom.** With one unreadable block at the start of a large frame, `node recover-index` omitted hundreds of intact copies, and counted none as corrupt.

**Cause.** It skipped every frame whose header or operations failed their checksum.

**Fix.** It searches such a frame for operations that point into it. A copy needs no checksum of the frame, because its header is bound to its key, and its blocks and digest to both.
Deletes cannot be verified, so the sweep collects their copies. The command reports the number of damaged frames.

**Cost.** None on an intact disk. A block of operations still costs the copies whose headers it held.

**Still open.** A later run of the reproduction lost 26 copies of 2 KB, probably because the bad block also held the operations at the end of the previous frame.
Only those name the blobs, so a fix needs a second copy of them, and a new device format. The first test marks this as an expected failure.

**Tests.** `TestBadBlockCostsIndexRecoveryOnlyBlobsThatItHoldsOrNames`. `TestIndexRecoverySearchesPastDamagedFrames` now expects the blobs of both damaged frames.
