# Second reading of three loosened checks, and of three tests that had never failed

A model that wrote none of these changes compared them with 98c747e1.

| Check | How it was loosened | Verdict |
|---|---|---|
| `observeEvaluation` | A DELETE may be refused until the controllers' clocks have reached the retention date. | Right: that is the rule of `machine.Clock`. But the model did not require it. A successful DELETE now needs an evaluation at which those clocks had reached the date. |
| `rejoinSite` | It accepts a conflict of tags if both sites have edited them. | Right, because such a conflict is the documented result, and both sites must still end equal. But a refused edit, as at a replica, counted too. Now only one that may have taken effect does. An edit that the other site has confirmed still counts, because the model does not see confirmations. |
| `TestOnlyDeliveredKeysAreLogKeys` | A log object's key below another prefix counts as a log key. | Right: a site [does not know the other's targets](../gateway/replicated-log-cycles.md). Such a key only delays a line. The test now states that case, and has three more keys that must not match. |

With the stricter checks, 256 seeds of `TestSimulation` and 32 of `TestSimulationWithReplication` passed. No mutant was run against them.

Each of these tests fails without its fix, and `test/mutation` now has the rows:

| Test | Mutants |
|---|---|
| `TestObserverReadsButChangesNothing` | `observer-cannot-verify` |
| `TestPurgePlanStatesTermsOfEarlierOrder` | `repeated-purge-omits-new-terms`, `repeated-purge-states-earlier-terms` |
| `TestStopVerdictCountsPartitionsWithoutSecondPrimary`, `TestStopVerdictStatesRefusalOfConditionalWrites` | `verdict-counts-single-primaries`, `single-primary-counts-down-devices`, `can-stop-states-single-primaries` |
