# The holder of a key could put any subject into the access log

**Found by** a model, by reading. The secret of a session is a MAC under its parent's secret, so the parent's holder can compute a token with any field.
The access log then named a `subject` that no identity provider had verified.

**Fix.** A token with a subject gets `InvalidToken` unless its parent has a web identity. The cluster never shows the secret of such a key.
The session's name is the caller's choice in AssumeRole too, so it needs no check.

**Cost.** None.

**Test.** `TestGateway/computed-session`.
