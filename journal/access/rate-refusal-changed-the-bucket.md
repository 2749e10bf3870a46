# An upload that the rate limit refused changed its bucket

**Found by** a model tester.

**Symptom.** A bucket's first PUT with a shared ACL got `SlowDown`, and the catalog's revision advanced.

**Cause.** That request stores the bucket's shared-versions document while it parses its headers, and the [deferred charge](charge-after-the-last-decision.md) came later. No release had that.

**Fix.** The request is charged before it stores that document.

**Cost.** That one request of a bucket uses the rate even if its `If-Match` or the source of its copy is then denied. It is not billed.

**Test.** `testRateRefusalPrecedesSharedVersionsDocument`.
