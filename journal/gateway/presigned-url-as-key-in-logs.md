# A presigned URL in place of a key was logged with its signature

**Found by** a model tester. The owner passed a presigned URL as the key of a GET, and a reader of the log used it to read a private object.

**Cause.** Keys and version IDs were redacted only for failed requests without a valid signature, and never in the entries of DeleteObjects.

**Fix.** Both logs cut a key, path or version ID after its first `?` or `=` if it contains the parameter of a signature, a token or a customer key, in any percent-encoding of the `=`.
That happens where a line is formatted, so it covers every operation.

**Rejected.** Cutting every key at its `?`: such keys are valid, and the log would no longer name the object.

**Cost.** The log does not name an object whose key really contains `Signature=`.

**Test.** `TestNamesHoldNoSecretURL`.
