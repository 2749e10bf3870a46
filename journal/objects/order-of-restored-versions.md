# A restore returned a version below an older one

**Found by** the model that [fitted the trash to replication](trash-restore-at-two-sites.md), in its simulation.

**Symptom.** After a failback, the sites had different orders, and a DELETE of the versions above uncovered the wrong one. With a check of the order, 5 of 160 seeds failed.

**Causes.** In four of those, a bucket had been emptied and linked again. Its trash kept positions from the earlier contents, and the deletes had erased what related them to the versions that arrived again.
In the fifth, an expired version returned, and was compared with other trash entries by the dates of two clocks.

**Fix.** A link records that its site began as the replica, and a restore there takes the earlier trash only with `--undelete`. A returning version takes its order from its own copy in the trash.

**Failed attempt.** The controllers first derived that field themselves, so the log of a stored cluster replayed to another catalog. The command now states it.

**Rejected.** Ordering by date. A failback puts the old site's later writes below the new primary's, so dates are wrong even without a clock offset.

**Cost.** Those versions need the flag, and then lie in the order of their dates. A link from before cluster version 5 lacks the field, which matters until its earlier trash has expired.

**Test.** `TestRestoreAfterFailbackAndNewLinkKeepsOrder`, and the new check of `TestSimulationWithDivergedHistories`, whose seed 110 shows the second cause.
