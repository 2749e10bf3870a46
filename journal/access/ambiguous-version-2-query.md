# A Version 2 presigned URL for one version read the current one

**Found by** a model tester.

**Symptom.** The URL had `versionId` and a `response-content-disposition`. Its holder percent-encoded `&versionId=...` into the latter's value, and got every later version. boto3 presigns with Version 2 by default.

**Cause.** Version 2 joins the decoded values with `&` and `=`, so both URLs have one string to sign.

**Fix.** A request is refused if a signed value contains `&` and the name of a parameter that follows it in that string.

**Cost.** A download name with such a text, as `a&website`, needs Version 4. No server can detect the opposite move, out of a value that the signer has accepted from a stranger.

**Test.** `TestVersion2ParameterCannotMoveIntoValue`.
