# `can-stop` permitted stopping the only holders of objects after `ring abort`

- **Found by** a model tester, on 10 nodes without a fault.
- **Symptom.** After `ring abort --all`, `node can-stop` approved the targets of the move with "all 0 affected partitions". All 32 objects that had been written during the move then answered 503.
- **Cause.** A blob that is written while its partition is joint is stored only on the next list. The verdict judged only partitions that list a stopping device, and draining devices.
- **Fix.** The command reads the surveys of all partitions. For each unconfirmed one that lists no stopping device, it asks those devices whether they hold a copy of it.
  A copy, or no answer, is the obstacle `unlisted_copies`. `device stop` uses the same verdict.
- **Rejected.** Refusing whenever any partition is unconfirmed would block all maintenance of a large cluster during one repair.
- **Cost.** One request for each stopping device and unconfirmed partition. A surplus copy of such a partition also delays the stop.
- **Test.** `TestUnlistedHolderCanStopOnlyOnceItsPartitionIsConfirmed`.
