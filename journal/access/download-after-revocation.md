# A download outlasted the revocation of its key

**Found by** a model tester.

**Symptom.** A client began a GET of 192 MiB, and read all of it from 10 s after `key revoke` had returned.

**Cause.** Only the read of the record was authorized.

**Fix.** The gateway checks its catalog for a revocation or suspension before each piece of the body. An expiry still lets a transfer finish, as documented.

**Cost.** One lookup for each piece. The piece in transfer and the buffers of the sockets still arrive, and a gateway that is cut off from the controllers continues.

**Test.** `testRevocationDuringDownload`.
