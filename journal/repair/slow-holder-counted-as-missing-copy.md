# `status` counted the objects of a slow holder as degraded

**Found by** a model, in a measurement.

**Symptom.** A healthy cluster under load reported degraded objects.

**Cause.** A holder that missed an inventory counted as lacking every copy of that page.

**Fix.** An object is unconfirmed if each primary without a copy is silent and not marked down. The node reports its partition as scanning, and the survey stays unfinished until a retry has decided.
The object stays in the backlog, so retries, `node can-stop` and the verdict of a drain treat it as before.

| Option | Verdict |
|---|---|
| Fail the page | One slow holder would stop the repair of all later pages. |
| A fourth count in each survey | It changes the controllers' state, and `scanning_partitions` already means "not confirmed". |

**Cost.** A copy that is really missing on a slow device is counted only once that answers or is marked down. The health is `degraded` in both cases.

**Tests.** `TestObjectWithASlowHolderIsNotCountedAsDegraded` and `TestMissingCopyIsDegradedAlthoughAnotherHolderIsSlow`.
