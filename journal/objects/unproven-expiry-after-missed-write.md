# A failback guessed whether a client had undeleted a version

**Found by** model testers as three leads, which a model developer reproduced on real processes, with a fourth case.

**Symptom.** An overwrite had expired at the old site before it arrived, and that site later expired the first version too. The failback exited with 0, and:

| In between, a client had deleted | Result at both sites |
|---|---|
| the expiry's marker at the old site | The undeleted version was removed. |
| that marker at the new primary, before the expiry of the overwrite had arrived | The same. |
| that marker at the new primary, which had never received it | The same. |
| a version above that marker at the old site, so that the first one stayed hidden | The overwritten version was current again. |

**Cause.** The new primary inferred the old site's undeletes from the deletions that had arrived so far, and then had to apply or ignore the expiry. The answer depended on the order of arrival, and a mark does not show whether a delete has exposed a version.

**Fix.** A failback no longer uses that inference. Each site answers for its own clients, from its complete mark, and the message has the date of the write and the old site's answer. If a delete of a newer version may have been an undelete, the version stays and is a conflict.
The new primary's delete of a newer version that had arrived still ends the missed write. It now also fences an expiry that is in progress.
Seed 304 of the simulation showed that the first form also refused the expiry of a delete marker, which loses nothing.

**Rejected.** A conflict after any delete of the key needs no new field. But it would stop at each key that had ever lost a version by its ID or as a replica, and an operator would accept thousands of revived keys to get past them.

**Cost.** Two fields in the message. The failback also fails, where it used to keep the version, if the old site's undelete had arrived earlier.

**Test.** `TestFailbackReportsExpiryThatMayFollowAnUndelete`, `TestFailbackAppliesExpiryThatNoDeleteCanHaveUndone`, `TestUndeleteDuringAdoptionFencesExpiry`, `TestExpiryOfDeleteMarkerConflictsWithNoUndelete`, `TestWriteStaysMissedAfterItsExpiry` and `TestOnlyImportedMarkerEndsMissedWriteAtThisSite`.
