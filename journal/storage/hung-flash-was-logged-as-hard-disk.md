# A hung flash drive was logged as the hard disk

**Found by** a model tester.

**Symptom.** With a frozen `index_directory`, `the disk does not answer` named the hard disk, which the runbook tells the operator to detach.

**Cause.** The write of the ring gave the watchdog the device's directory, although the ring had moved to the flash. So it also counted against the hard disk's 64 calls.

**Fix.** It passes the path of the ring. That costs nothing.

**Test.** `TestWriteOfRingCountsForItsDrive`.
