# Ending a restored move made a revoked certificate valid again

**Found by** a model reviewer, by reading. A partition that needs the devices of a revoked node recovers only if that node starts with empty disks. `status` advised
`node reweight` for that, which also admits the stolen host again.

**Cause.** The revocation was a flag on the node, and its certificates kept their nonce.

**Fix.** `node reweight --new-credentials` gives the node a new nonce in the same revision, and `status` and the runbooks advise that. The disks keep their own nonces.
After a restore with the nodes' catalogs, such a move [can be aborted](../controller/announced-commits.md) without that node.

**Rejected.** A new nonce for every canceled revocation: a plain `node reweight` is promised to undo a mistaken one, with the node's files.

**Cost.** The node needs new credentials.

**Tests.** `TestRevokedNodeReturnsWithANewNonce` and `TestBinary/recovery`.
