# A repeated completion of a cold-class upload never ended

A model tester found it on real processes. With round trips of 300 ms, the request had no result for 90 s.

**Cause.** The confirmations in the two rings ran in sequence, and each aged the other's receipts. The loop checked no deadline.

**Fix.** After a slow round, both rings are confirmed at once, and the loop ends at its deadline.

**Cost.** One more confirmation after a slow round.

**Tests.** `TestRepeatedCompletionOfColdClassEndsOnSlowNetwork`.
