# An emptied handoff ends the wait of a checkpoint (open)

**Found by** a model that tested [the fix for writes on handoffs](checkpoint-voided-write-on-handoffs.md) on five real nodes.

**Symptom.** One primary and both handoffs acknowledged writes. The primary started from a recent image, and one handoff with an empty disk.
The other handoff returned intact 12 s later, but reads still returned the old objects.

**Cause.** The checkpoint waits only until one handoff answers, and then voids what the other holds.

| Attempt | Result |
|---|---|
| Count only handoffs whose status has `IsIntact` | The test still loses the write, because an emptied replica is intact again once it has recovered. |
| Never count a handoff that has a `LostIncarnation` | Not tried. Nothing records which losses a checkpoint has covered, so after one disk replacement any absence of the other handoff would delay these checkpoints. |

**Test.** `TestForgottenWriteWithAnEmptiedHandoff` is expected to fail.
