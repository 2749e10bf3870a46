# A slow state directory made its node go down and up without end

**Found by** a model tester. With syncs of 12 s, one catalog change started an endless series of down marks.

**Cause.** A late save ended the failure. The node's return is a new revision, whose save was late again.

**Fix.** Only a write within 5 s ends the failure. After a late save the node times a write to `probe.tmp` once a second.

**Cost.** The node stays down while its state directory is that slow.

**Test.** `TestSlowStateDirectoryStaysFailedUntilItIsFast`.
