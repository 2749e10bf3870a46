# A replica restored what its primary kept expired

**Found by** a model tester.

**Symptom.** With one intended rule left, `trash restore --all` at both sites returned that rule's versions only at the replica. It served them, and each backfill failed.

**Cause.** A restore skips what a rule would expire again, but the rules of a replica are suspended.

**Fix.** In a linked bucket the restore applies the stored rules.

**Cost.** A wrong rule must be deleted at both sites. With different rules the results still differ, which a backfill reports.

**Test.** `TestRestoreAtReplicaKeepsWhatItsRulesExpire`.
