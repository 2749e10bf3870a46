# A paused node applied mirrored deletes after its permit

**Found by** a model tester.

**Symptom.** A node that was stopped in a batch moved versions to the trash after it resumed, although its permit had lapsed and `removals pause` had returned.

**Cause.** Only the worker checked the deadline, before it sent the command. The write counted as a client's, so it had no intent. The expiry of a marker had no permit at all.

**Fix.** The command carries the permit, and the coordinator checks it with the function that all removals use. The write is internal, so it follows an intent.

**Cost.** Each mirrored removal takes two proposals, and that of a marker needs the controllers.

**Test.** `TestMirroredDeletionNeedsLivePermit`.
