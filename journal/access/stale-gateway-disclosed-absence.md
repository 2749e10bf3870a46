# A stale gateway showed that a key was absent

**Found by** a model tester. After a policy change had removed `s3:ListBucket`, a gateway without controllers answered its first GET or conditional DELETE of an absent key with 404, not 403.

**Cause.** The nodes made the gateway fetch the new catalog. It authorized the request's action again, but decided on the absence under the old policy.

**Fix.** A read or edit of a version gets 503 if the requester loses the permission to list its key meanwhile. A conditional delete decides under the latest policy.

**Cost.** That 503 also hits a request whose key exists.

**Test.** `TestGateway/stale-absence`, and the tester's script on real processes.
