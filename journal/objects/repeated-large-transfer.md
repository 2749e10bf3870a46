# A large version was downloaded again every 20 s

**Found by** a model tester.

**Symptom.** While its key kept changing, a version of 80 MiB did not cross a link of 1 MiB/s in 240 s.

**Cause.** The receiver answered 503 after 20 s. The sender read the histories again, and a different message started another worker.

**Fix.** The receiver answers that it is not done, and the sender repeats the same message. An abandoned worker stops reading.

**Cost.** None.

**Test.** `TestLongTransferIsNotRepeatedWhileItsKeyChanges`.
