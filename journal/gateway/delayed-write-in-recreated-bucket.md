# A delayed write appeared in a later bucket of the same name

**Found by** a model tester. A PUT waited at a paused gateway while its client repeated it, deleted the key and the bucket, and created the bucket again. The PUT then stored its object there.

**Cause.** The gateway resolves the name when it resumes, and the new bucket has no record that could show a later write.

**Fix.** Each process notes, on its monotonic clock, when it first saw each bucket ID. The gateway refuses a request that writes if it arrived over 600 ms before that.
The bucket's creation date was not used, because it follows wall clocks.

**Cost.** A write to a new bucket gets `SlowDown` if its gateway needs over 600 ms to learn of the bucket, as during an election of the controllers.

**Test.** `TestDelayedRequests/recreated-bucket`.
