# If-Match disclosed objects to a requester who may not read them

A model tester told absent keys, wrong ETags and right ETags apart by the results of conditional writes, although `s3:GetObject` was denied.

**Cause.** The conditions needed only the action of the write.

**Fix.** They also need `s3:GetObject`, as in Amazon's user guide. If that depends on tags or an ACL, the version is read first. A delete with
`If-Match: *` is exempt, and gets 403 for an absent key without the right to list.

**Cost.** A policy for conditional writers must allow that action.

**Test.** `TestGateway/compared-reads`.
