# pyarrow lost a large upload after the loss of a node

**Found by** a model tester. After one holder of its parts had died, `close()` failed with "Operation too slow", and the object was absent.

**Cause.** CompleteMultipartUpload replaces the lost copy of every part, and sent nothing meanwhile. The SDK for C++ closes the connection after 3 s of silence, which cancels the commit.

**Fix.** That SDK gets the spaces of a long copy. A 200 must hold no error, so an error closes the connection, and the retry gets its status.

**Rejected.** Spaces for all clients: the early headers lack the version ID, which others now get. Their retries continue the replacement, with 60 s or more each.

**Cost.** For that SDK, a completion of over 1.5 s has its version ID only in the body, and lacks the headers for encryption and expiry.

**Test.** `TestWaitsOfRequests/slow-completion`.
