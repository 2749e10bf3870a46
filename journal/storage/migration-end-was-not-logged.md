# The end of the blob migration was not logged

**Found by** a model tester, who also read that a file committed behind the pass stayed until the next start.

**Symptom.** Nodes with many small objects never logged `moved the blob files to containers`.

**Cause.** Only a step that reached the last key logged it, but the pass ended as soon as no blob file remained.

**Fix.** Both ends log it. A blob file that commits after the upgrade starts the pass again.

**Cost.** At most a few more scans of the index, in the minute after the upgrade.

**Test.** `TestBlobMigrationLogsItsEndAndMovesLateFiles`.
