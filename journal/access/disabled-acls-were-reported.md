# GetObjectAcl reported grants that were not in effect

**Found by** a model tester. Under `BucketOwnerEnforced`, GetObjectAcl returned an earlier `public-read`, and `s3cmd cp` applied it to a copy in another bucket.

**Cause.** The response held the stored ACL. Amazon's user guide says that both ACL reads return the effective permissions, also under `IgnorePublicAcls`.

**Fix.** GetObjectAcl and GetBucketAcl return the owner's full control under `BucketOwnerEnforced`, and omit grants to groups under `IgnorePublicAcls`.

**Cost.** As on Amazon, the stored grants cannot be read until the setting is removed, which puts them in effect again.

**Tests.** `TestGateway/effective-acls`.
