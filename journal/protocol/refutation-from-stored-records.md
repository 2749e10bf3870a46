# A proposal on an outdated record was completed

**Found by** a model's reading of `9f58aa2d`, which [folded the read before a write into the Accept](../performance/confirmation-in-the-accept.md).
It takes a fault outside the fault model: the coordinator's disk silently loses a checkpointed record. `3f63cf64` reads a quorum first, and so makes no such proposal.

**Symptom.** The coordinator stored a proposal that it had evaluated on the older record, or on none. A later ballot completed it, which discarded the
acknowledged record on every replica. A create-only write thus replaced an existing object.

**Cause.** A voter that refused the proposal remembered that in memory, and reported it in its promises. The suspicion was a restart of those voters. The tests showed four causes:

| After the proposal | Why the report did not help |
|---|---|
| The voters that refused it restart | It was in memory. |
| The coordinator crashes before another primary receives it | Nobody had refused it. This needs no restart of a voter. |
| A settlement makes it obsolete, and two voters are down | The next ballot restored the retained predecessor, which was the outdated record. |
| All nodes lose power | No voter was trusted, and a proposal without a proof is completed. |

## Options

| Option | Verdict |
|---|---|
| Store the report | It fixes only the first row. |
| Read a quorum before each write again | A round trip for most writes. |
| Infer the omission from the write IDs of the two records | No new field, but an absent key inherits the bounds of all reclaimed tombstones, which hide it. |
| **The proposal stores the version that it replaces** | Chosen. It deletes the report. |

`rules.IsRefuted` compares that version with the checkpointed record of each voter of a quorum. Both facts are on disk, and neither needs a message of the failed round.
A re-proposal has no such version, because the record that it repeats may be the checkpointed one.

**Why a refuted proposal may be dropped without trusted voters.** The voter's record is chosen, by read rule 3, and lies between the replaced version and the proposal.
A coordinator with an intact disk would have seen it. So within the fault model no proposal is refuted, and the rule changes no outcome.

**Cost.** An overwrite of a checkpointed record stores one more version; a first write already had `ReplacesAbsentKey`. A new coordinator that itself holds such an
uncertain proposal reads a quorum before it completes that.

**Limit.** As before the fold, a quorum of the coordinator and only handoffs shows nothing.

**Also read, without a finding.** The revision in a promise needs no storage, because a restarted voter has the catalog of its new incarnation. The sequence
that marks proposals as chosen never passes a failed round, which ends its ballot. Fences, abandoned writes and intents read a quorum first.

**Tests.** `coordinator_refutation_test.go`. Before the fix, `TestSimulationWithSilentRecordLoss` failed 28 of 36 seeds.
