# `node can-stop` omitted that conditional writes would fail

**Found by** a model tester. For two of five nodes it said that all partitions stay available, and 15 of 60 PUTs with `If-None-Match` then got 503.

**Cause.** Such a write [needs a second primary](../protocol/silent-record-loss-without-other-primaries.md), which the verdict did not check.

**Fix.** The verdict counts the partitions that would keep only one, and names the refusals. The refusals themselves remain, as a cost of that rule.

`status` and `device stop` had the same omission. They now use the same rule: the first has the finding `no_second_primary`, and the second prints the count.
Both did so on real processes, for a stopped device beside a killed node.

**Rejected.** Exit code 1 would refuse almost every pair of nodes outside one zone, and every restart or `device stop` beside a dead node. So a script that reads only the exit code does not learn of the refusals.

**Tests.** `TestStopVerdictCountsPartitionsWithoutSecondPrimary`, `TestStopVerdictStatesRefusalOfConditionalWrites`, `TestDeviceStopStatesRefusalOfConditionalWrites` and `TestAssess`.
