# A checkpoint voided a write that only the handoffs held

**Found by** a model, in the simulation. Repeated on five real nodes.

**Symptom.** With two primaries stopped, the third and both handoffs acknowledged a PUT and crashed. That primary started from a [recent image](recent-disk-image.md), with the other primaries.
The handoffs returned 25 s later. A GET then returned the old object, under `ok`.

**Cause.** A checkpoint compared only the primaries, and voided every record that they lacked.

**Fix.** If a primary has ever started uncleanly, the first checkpoint of a ballot also scans the handoff voters that answer, and reinstates their writes by the existing rules.
It waits while neither answers, until both are down and out. The rerun returned the new object.

**Cost.** That checkpoint takes a round of status requests, and a second scan if a handoff has changes. Two absent handoffs delay it, as one absent primary does.
A write with an unknown outcome that only handoffs hold takes effect late more often.

| Attempt | Result |
|---|---|
| Also wait for a single handoff if two primaries have started uncleanly, because two images and it are a quorum | It passed the default seeds of the simulations, and was not merged. Nothing records which crashes a checkpoint has covered, so after one power loss any absent voter would delay these checkpoints for good. `TestForgottenWriteThatOnlyOneHandoffHolds` is expected to fail. |
| Let a move wait for absent voters that form a quorum with uncleanly started ones | The move in `TestForgottenWriteWhoseHoldersHaveLeftTheList` was refused. But dead nodes blocked their replacement: `TestSimulation` (seeds 16 and 63) and `TestOperator` (4 and 61) ended with unfinished moves. |

**Why a former voter's record cannot be accepted after a move.** Primaries A, B and C acknowledge the creation of a key. B and C fail, A crashes, and the partition moves.
In one run A is an image without the key, and another key is deleted. In the other A is intact, and both keys are deleted. Once the tombstones are reclaimed, the new voters hold the same records
and markers in both. If B's record returned in the first run, it would revive a deleted object in the second, which has no disk fault. This does not cover the overwrite of a key that is still live.

**Tests.** `TestForgottenWriteThatOnlyHandoffsHold`, `TestCheckpointDoesNotWaitForHandoffsThatAreOut`.
