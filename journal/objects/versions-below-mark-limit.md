# A version below the mark's limit counted as deleted

**Found by** a model tester.

**Symptom.** After 300 deletes in one key, an import or a failback omitted older versions that nobody had deleted, and exited with 0.

**Cause.** Beyond 256 entries the mark keeps only a date. An import counted every older version as `deleted_here`, and a failback ignored the conflict.

**Fix.** Such a version is unknown, so it is `conflicting` in an import too, which fails the command.

**Cost.** An import also fails if clients really have deleted over 256 versions of one key, until the operator accepts that.

**Test.** `TestImportRevivesNoDeletedVersion`.
