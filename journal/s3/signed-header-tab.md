# A tab in a signed header got SignatureDoesNotMatch

A model tester found it with metadata in boto3.

**Cause.** botocore collapses tabs when it signs, and the gateway, like the Go SDK, only spaces.

**Fix.** Both forms are accepted.

**Cost.** None.

**Test.** `TestGateway/header-tabs`.
