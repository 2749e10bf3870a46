# A conditional write kept a read permission that had been withdrawn

**Found by** a model's reading of the code.

**Symptom.** A guest began a PUT with `If-Match`. The owner removed the tag, the ACL or the statement that let the guest read the object. The PUT still compared the ETag and committed.

**Cause.** A read permission that depends on the version was decided only before the body.

**Fix.** The authorizer repeats that decision under each newer catalog. From cluster version 3, the conditions carry the tags and the ACL that permitted the read, and the coordinator refuses the write if they differ.

**Cost.** Such a write gets 503 after a concurrent change of the tags, the ACL or the bucket. The conditions have one more field, which earlier releases skip.

**Test.** `TestGateway/commit-compared`.
