# A refused empty PUT made the AWS CLI hang

**Found by** a model tester, with `aws s3 sync` and a policy that denied one empty file.

**Symptom.** The CLI misread the next response on that connection, waited for 60 s, and wrote another file twice.

**Cause.** A response to a request that still awaits `100 Continue` must end the connection. `canDiscardBody` skipped that rule for an empty body.

**Fix.** It checks the rule first. **Cost:** such a client reconnects.

**Test.** `TestRefusalOfEmptyBodyWithoutContinueEndsConnection`.
