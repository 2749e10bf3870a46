# After a time step, a rule with a future date expired new objects

**Found by** a model tester, on real processes. The controllers' clocks jumped 4 days ahead, and were corrected after `time step 96h`. A rule with a date
3 days ahead trashed a new object within seconds, and `status` was `ok`.

**Cause.** Only the gaps after a version's own date delayed its rule, and cluster time stayed ahead of every clock.

**Fix.** Expiries and transitions also wait for the controllers' wall clocks. While those are still wrong, a date excludes the gaps since its rule was set,
which the document now stores. Earlier releases skip that field. `status` reports `time_ahead`.

**Rejected.** Counting the gaps since the bucket's creation: every earlier outage of the controllers would delay a new rule.

**Cost.** An outage of the controllers delays a dated rule for new objects too. Rules of earlier releases lack the stored time until they are set again.

**Test.** `TestStepAdvancesNoExpirationDate`.
