# A run with a lower revision never ended

**Found by** a model tester.

**Symptom.** After two restores of the controllers, the first under a clock that was ahead, each run of an import repeated forever without an error.

**Cause.** The progress record kept the run with the higher revision, and revisions follow the clock of the restore.

**Fix.** The run that is current in the coordinator's catalog always replaces the record.

**Cost.** A coordinator with an old catalog can make a later run begin again.

**Test.** `TestOnlyCurrentRunReplacesProgressOfHigherRun`.
