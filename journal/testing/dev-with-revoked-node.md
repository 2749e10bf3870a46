# `dev` could not resume after `node revoke`

**Found by:** A model tester.

**How it showed.** The revoked node exited at its start, which ended `dev`.

**Cause.** `dev` started every node of its layout.

**Fix.** It starts no revoked node or daemon, and omits their endpoint.

**Test.** `TestLocalClusterResumesWithoutRevokedNode`.
