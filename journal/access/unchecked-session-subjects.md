# Two unchecked subjects of sessions

**Found by** a model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A subject with U+FFFE or U+FFFF got 200 with invalid XML | Only control characters were refused | These get 403 too | `TestGateway/web-identity` |
| A made-up token put any subject into the access log | The session was logged although the signature, which authenticates it, had failed | It is logged only after a valid signature or ID token | `TestGateway/unauthenticated-session` |
