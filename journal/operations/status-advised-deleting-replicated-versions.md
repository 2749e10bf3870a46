# `status` advised deleting lost versions of a replicated bucket

**Found by** a model tester.

**Symptom.** By reading: the advice of `lost_objects` contradicted the runbook. Such a DELETE also removes the intact copy at the other site.

**Cause.** The text predates links.

**Fix.** It names that exception.

**Cost.** None.

**Test.** None, because only the text has changed.
