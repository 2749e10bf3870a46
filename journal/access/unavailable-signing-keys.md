# A failed fetch of signing keys was reported as an invalid token

**Found by** a model tester.

**Symptom.** While the key URL of a provider failed, a valid ID token got `InvalidIdentityToken`, which boto3 does not retry.

**Cause.** Every error of the verification had that code.

**Fix.** A failed fetch gives `IDPCommunicationError`. go-oidc keeps only the text of that error, so the gateway compares its prefix.

**Cost.** None.

**Test.** `testUnavailableSigningKeys`, which also fails if the library changes that text.
