# An append-only key's overwrite with a true If-Match got 412

**Found by** a model tester. The docs promise 403 for an overwrite, and a client that compares and swaps repeats a 412 forever.

**Cause.** Such a key adds `If-None-Match: *` to each write. Its failure became 403 only in a request without a condition of its own.

**Fix.** The two conditions never hold together, so a write with `If-Match` gets 403 at once.

**Cost.** It also gets 403 for an absent key or a false ETag.

**Test.** `TestGateway/append-only`, which had expected the 412.
