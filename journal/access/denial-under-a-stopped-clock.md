# After stopped clocks, a gateway denied requests by an old catalog

**Found by** a model, as the remainder of [the same fault for writes](../removals/stopped-clock-prolongs-lease.md). It was shown only with a frozen catalog in a test.

**Symptom.** A hypervisor stops all clocks of a node while a `Deny` is deleted. For up to 3 s after it resumes, its gateway answers 403 to requests that are now allowed.

**Cause.** The catalog lease replaced the confirmation of a refusal or a CORS preflight, and a lease cannot notice such a pause.

**Fix.** Every gateway confirms those answers, as one without a lease already did. Refused requests take no slots and no tokens, so concurrent ones of a tenant and bucket share a read.

**Still under the lease.** The list of buckets that a soft quota sums, and whether a failed request needs a line in a bucket log that was enabled during the pause.

**Cost.** A refusal or a preflight at a node takes one read of a quorum, and can wait for the one before it.

**Test.** `TestGateway/stopped-clocks`.
