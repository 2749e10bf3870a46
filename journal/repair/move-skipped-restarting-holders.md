# A move skipped blobs whose removed holders were restarting

**Found by** a model, by reading. Reproduced in the simulation.

**Symptom.** Five draining nodes were down for a minute, and a cold partition's move finished with 7 fragments of each blob.

**Cause.** A removed device counted as gone from its down mark on, and a lost blob blocks no move.

**Fix.** A move skips a blob only once all its silent devices have been down for `repair-after`. `status`, `verify` and `drop-lost-pages` still
take the removal as the administrator's verdict at once.

**Failed attempt.** With `node-out-after`, the removal of a dead node took as long as no command, and `TestRemovedNodeReturnsWithLastReplica` failed.

**Cost.** A move with a lost blob can wait for `repair-after`.

**Test.** `TestMoveWaitsForRemovedHoldersThatAreBrieflyDown`.
