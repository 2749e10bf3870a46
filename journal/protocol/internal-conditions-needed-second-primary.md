# With two nodes down, bucket logs stalled and lost lines

**Found by** a model tester, as a regression of [the second primary of conditional writes](silent-record-loss-without-other-primaries.md). With two of five nodes down,
25 of 120 requests had no line, and a restart of the gateways lost those lines.

**Cause.** The rule covered every write with a condition, and a gateway writes each log object with `If-None-Match: *`. Two dead nodes are inside the fault model, and a silently lost record is not.

**Fix.** Only the parser of a client's headers marks a condition as explicit, so any other user is exempt by default.

| Update | Needs a second primary |
|---|---|
| PUT, copy or completion with `If-Match` or `If-None-Match`; DELETE with a condition | Yes, and so does its abandonment after a refusal |
| Log objects, and the implicit condition of an append-only key | No longer |
| Other abandonments, also of transitions and anchors | No longer |
| Fences | No longer, but [later again](silent-record-loss-without-other-primaries.md) |
| Imports, links, transitions, removals, parts, copies within one key | Never did. Their conditions are other fields of the command |

A coordinator now also refuses such a write at once while no second primary is reachable. It had held the key's lock for 2 s in each attempt, and failed the plain writes that shared its batch.

**Tests.** `TestOnlyHeadersMakeConditionsExplicit`, `TestOnlyConditionalWritesNeedSecondPrimary` and `TestOtherUpdatesNeitherNeedNorAwaitSecondPrimary`.
