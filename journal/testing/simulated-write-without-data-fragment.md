# Three copies of one fragment confirmed a cold blob

**Found by** a model's run of 50,000 simulation seeds, of which 1800023865 and 1800040317 failed at da100eff. It was not shown on real processes, and was never released.

**Symptom.** A cold PUT and a part succeeded although no running device held one of their data fragments.

**Cause.** `confirmReceipts` built its `extentWriter` without the partition, so it applied the hot write rule to every blob. In both seeds, repeated puts had left
fragment 0 on three holders, which passed as three replicas. Every other cold confirmation failed and fell back to `EnsureWriteRule`, which hid the mistake.
If that took over 500 ms, the two alternated until the deadline, and the write got 503 although all holders answered.

**Fix.** The writer gets the partition. The other literals of `extentWriter` and `extentReader` have it.

**Cost.** None. A cold confirmation takes one round less.

**Tests.** `TestCopiesOfOneFragmentDoNotConfirmColdBlob` and `TestSlowHoldersConfirmTheirReceipts`. They replace a test that replayed the two seeds.
