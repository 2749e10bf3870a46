# A copy committed after its source had denied the read

**Found by** a model tester.

**Symptom.** A tenant copied another's object of 384 MiB. The owner deleted the policy that permitted the read, and the copy appeared seconds after that had returned.

**Cause.** The source's authorizer decided only the read of the source's record. The commit checked only the destination.

**Fix.** Once the source's bucket has changed, the destination's authorizer evaluates its new rules with the tags and the ACL that the copy has read. So an unrelated change fails no copy that has opened its source. [One before that](unrelated-change-fails-waiting-copy.md) can.
The nodes of the commit check only the destination's revision. A copy from another bucket therefore reads the source's record again after the transfer, which updates a gateway whose catalog is outdated.

**Rejected.** An `Access` with `AllBucketsFlag` names one tenant, and a copy can involve three. A second bucket in `Access` changes a message.

**Cost.** One more read for a copy between buckets, unless the source is one small blob. A gateway that has missed the change can [still commit](copy-commit-at-stale-gateway.md) a copy whose last read of the source preceded that change.

**Test.** `testCopySourceIsAuthorizedAtCommit`.
