# A former tenant was shown a rule that sent nothing

A model tester found it on real processes. After `target set --tenant`, GetBucketNotificationConfiguration returned the rule, and putting that answer back got
400.

**Cause.** The answer omitted only the rules of removed targets.

**Fix.** It omits each rule whose target does not name the tenant. The rule returns, and sends again, when the tenant is named again.

**Cost.** None.

**Tests.** `testNotificationRules`.
