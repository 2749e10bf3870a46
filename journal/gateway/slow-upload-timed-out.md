# An upload above the minimum rate timed out

**Found by** a model tester, who sent 8,000 bytes every 16 s.

**Symptom.** 400 `RequestTimeout` at 1.8 times the minimum rate.

**Cause.** Each renewal of the timeout discarded the bytes beyond 8 KiB, so only every second write renewed it.

**Fix.** The remainder counts towards the next renewal. That has no cost.

**Test.** `TestEveryMultipleOfMinimumProgressRenewsBudget`.
