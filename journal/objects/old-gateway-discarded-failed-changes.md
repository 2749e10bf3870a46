# A half upgraded replica discarded the changes that had failed once

**Found by** a model tester, on real clusters.

**Symptom.** After 10 s without the primary's endpoint and 10 s of paused removals, the backlog was empty, and the replica lacked 20 PUTs and 20 DELETEs.

**Cause.** A new node names failed keys in a successful reply. Only a new gateway turned that into an error for a sender of the fourth release.

**Fix.** The node returns the error.

**Cost.** The gateway tries such a message on up to three nodes, as that release did.

**Test.** `TestNodeGivesSenderOfBaseProtocolNoReplyWithFailedKeys`.
