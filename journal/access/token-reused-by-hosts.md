# One use of a token admitted several hosts

**Found.** A model tester joined three hosts under one node name with a token of one use.

**Cause.** To let a host repeat an interrupted join, the controller charged one use for each node name.

**Fix.** The host stores a random `join-id` before it joins, and only a request with the same one is a repetition. That also spares a
controller's repeated join a second use.

**Cost.** A join that is repeated by an earlier release, or into another directory, takes another use.

**Tests.** `TestOnlyTheSameHostRepeatsAJoin`.
