# The limit on obsolete ranges must count the stored ones

A model that wrote none of them reviewed the fixes of the independent testers. Both finds are scripted simulations in `barrier_ranges_test.go`.

| Trigger | Result | Without the trigger |
|---|---|---|
| A settlement stores 40 ranges. After 40 more ballots, the next one meets an obsolete proposal, and lists only the ranges above it. | The union exceeded 64 and lost its oldest range. A write took effect after a restricting change had returned. | Passes with 20 and 20 ballots |
| The first write of an absent key fails twice, and is settled. Two other voters are then out. | The key answers 503, because a re-proposal lacks `ReplacesAbsentKey`, and an absent key has no retained predecessor. | Passes if the key had a value, or if the highest lower vote is a primary's checkpoint |

**The first is fixed.** A settlement counts the stored ranges below the obsolete proposal too. Counting alone would block the barrier, because no settlement joins
ranges below an uncertain key. So the completion also supersedes those keys. If one waits for a silent voter, the barrier waits with it.

**The second is an expected failure.** Keeping `ReplacesAbsentKey` in re-proposals, and using it only if one range contains both proposals, passed all six cases.
It was withdrawn: `TestReproposalDoesNotReplaceAnAbsentKey` pins the stored flag's meaning, a mistake would delete an acknowledged object, and that change had no second reader.

## Read without a find

- `rules.SelectVote`, `SelectLowerVoters`, `DecideProposal`, `IsPredecessor` and the range functions decide as the code before their extraction did.
- No input reaches the three new assertions. Key references and open rounds are paired within one process, and both writers of a promise only raise it.
- The changes to witnesses, nonces, master key IDs, customer keys, the work of large writes, and stops before a restore.

## Second reading of changed tests

| Test | Verdict |
|---|---|
| `TestMoveOfADiscardedPlacementDelaysNoOtherMove`, `TestMoveDoesNotRecoverADiscardedPlacement` | Stricter: the removal must complete, and a new test keeps the unscripted case. |
| `TestMissingMasterKeyRefusesRequestsUntilItIsRecovered` | Stricter: it adds a refusal, and removes no check. |
| `TestSelfCopy*` at the current cluster version | Stricter: one expected failure is now an assertion. |
| The tests of markers of unknown origin, `TestSparseUploadPagesAreMerged` | As strict: they build the old records, and keep their assertions. |
| `TestSlowLeaderWithSlowFollower` | Stricter: its symptom was optional. The expected failure sees only a fix in `isSlowerThan`. |
| `TestMoveToEmptiedDisksRecoversAfterPowerLoss` | As strict: it accepts any 503 as the symptom, but also requires the object after the move's abort. |
