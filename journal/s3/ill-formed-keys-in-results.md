# Clients could not parse a result that repeated an unusual key

**Found by** a model tester.

**Symptom.** boto3 reported an error for a DeleteObjects with U+FFFE or U+FFFF in a key, although the batch was deleted. CreateMultipartUpload failed likewise, also for a control character.

**Cause.** The result repeated the key. XML 1.0 cannot hold those characters, not even as references.

**Fix.** The `Key` element is then empty, also in CompleteMultipartUpload, ListParts and a form's result.

**Rejected.** U+FFFD or a percent escape names another key, which a client might delete when it retries the errors. Refusing the batch, as Amazon does, was [an earlier bug](xml-character-references.md).

**Cost.** A client identifies such an entry of DeleteObjects only by its position. Listings without `encoding-type=url` are unchanged, because the key is their content.

**Tests.** `TestGateway/well-formed-results`, and `/character-references`, which had expected the ill-formed text.
