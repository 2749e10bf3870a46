# A session policy was accepted with a Deny that could never apply

**Found by** a model tester.

**Symptom.** A `Deny` of `s3:DeleteObject` on the bucket without `/*`, or with a condition on `s3:prefix`, was accepted, and the session deleted objects.

**Cause.** Session policies skipped the checks of bucket policies.

**Fix.** AssumeRole applies those checks to each `Deny`. Issued sessions stay valid.

**Rejected.** Checking each `Allow` too. One that lists `s3:ListBucket` beside object actions is common, and exposes nothing.

**Cost.** Amazon accepts such a policy.

**Test.** `testSessionDenialMustApply`.
