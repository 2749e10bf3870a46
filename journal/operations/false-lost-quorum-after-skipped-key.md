# `status` reported a lost quorum for a key that a voter held

**Found by** a model, by reading. Reproduced in the simulation, not on real processes.

**Symptom.** Both handoffs had skipped a key after the loss of their disks. The key was then decided on the primaries. When one primary stopped before the next checkpoint,
`status` said `quorum_lost` and suggested a rebuild, although every key was readable.

**Cause.** A voter reported only that it lacked some key, and then counted as having lost all its data.

**Fix.** It reports the keys. The quorum is judged for each key, and is intact if another voter holds a record at or above the skipped version.

**Cost.** `status` probes such a key if its loss would cost the quorum.

**Test.** `TestStatusRequestsNoRebuildIfAnotherVoterHoldsTheLostKey`.
