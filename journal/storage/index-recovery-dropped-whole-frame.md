# One bad block cost an index recovery a whole frame

**Found by** a model tester.

**Symptom.** With one unreadable block at the start of a large frame, `node recover-index` omitted hundreds of intact copies, and counted none as corrupt.

**Cause.** It skipped every frame whose header or operations failed their checksum.

**Fix.** It searches such a frame for operations that point into it. A copy needs no checksum of the frame, because its header is bound to its key, and its blocks and digest to both.
Deletes cannot be verified, so the sweep collects their copies. The command reports the number of damaged frames.

**Cost.** None on an intact disk. A block of operations still costs the copies whose headers it held.

**Tests.** `TestBadBlockCostsIndexRecoveryOnlyBlobsThatItHoldsOrNames`. `TestIndexRecoverySearchesPastDamagedFrames` now expects the blobs of both damaged frames.
