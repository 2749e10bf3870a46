# An overtaken write is applied before the next overwrite of its key

**Problem.** The [order of arrival](writes-ordered-by-arrival.md) answered `SlowDown` to clients that were still waiting. After a stall of over 600 ms, every
delayed write of a popular key failed. That also failed `TestRemovalsWithShortRetentionsLoseNothingUnderLoad` on a busy machine.

Behind a proxy, a waiting client and one that has left look the same. So one action must serve both: the write succeeds, and never becomes current.
That is linearizable only if another overwrite takes effect after the write was invoked.

| Option | Verdict |
|---|---|
| Answer 200 at once, and order the write before the one that overtook it | The coordinator's clock decides which came first. If a hypervisor stops it just after an acknowledged write, the next write of the same client looks earlier, and is lost |
| The same, if the gateway's clock agrees | Two stops in a row, one of each host, still lose the write |
| Prove the order with a sequence number that the gateway requested after the write's arrival | Needs no clock, but a paused gateway has no such sample, and a versioned bucket cannot omit the version |
| Ask the client's TCP stack, if `Host` names the gateway's own address | Helps neither behind a proxy nor with DNS names |
| Wait for the next overwrite, and put both into one proposal | Chosen, and the only one built. It is an ordinary write, with its version and its write ID |

**Result.** Five nodes, 1,000 Zipf keys, 500 operations/s with 60% writes for 20 s, and four pauses of 1.2 s, each of another node. The two binaries ran once, side by side, on a busy machine.

| | Errors in 10,000 operations | p99 | Slowest |
|---|---|---|---|
| Refusal | 148 | 0.99 s | 1.25 s |
| Deferral | 3 | 1.09 s | 2.98 s |

**What remains.** A key that is written during the stall, and then not for 8 s ([at first 3 s](../performance/repeated-stalls.md#the-other-errors-of-these-runs)), still refuses the write. No rule without a clock can avoid that: the same messages
arrive if the other write was acknowledged before this one was sent, and a clock stood still. Conditional writes, parts and edits are refused as before, because a later overwrite does not hide their effect.

**Long copies.** A copy with a [reserved version ID](../s3/long-copy-reserves-version-id.md) fails after any newer version, so it starved on a busy key.
It now reserves no ID if the key has received a version since the copy began. It then succeeds, and only its body has the ID.

**Tests.** `TestOvertakenPutPrecedesNextOverwrite`, `TestOvertakenPutPrecedesNoOtherWrite`, `TestSimulationOfAbandonedOverwrites`, `TestLongCopyOntoKeyThatReceivesVersions`,
and 1,500 seeds of `TestSimulationWithRequestAges`.
