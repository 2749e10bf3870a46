# A repeated purge order stated a grace period and breakers that did not apply

**Found by** a model tester, after [repetitions began to succeed](../access/repeated-refusal-was-not-in-force.md). A second `purge order` announced the full grace period and the breakers.
The first order's date and `--allow` applied, so the removals began 7 s later and tripped nothing.

**Cause.** The plan printed the setting and the command's flag, and ignored each bucket's state.

**Fix.** The plan names each bucket with an earlier order and its date, and says that an `--allow` stays. If all buckets have one, it omits the new terms. That also covers the order of a tenant after that of one bucket.

**Cost.** None. The catalog does not hold the allowance, so the command cannot say whether the earlier order had it.

**Test.** `TestPurgePlanStatesTermsOfEarlierOrder`. The tester's reproduction passes.
