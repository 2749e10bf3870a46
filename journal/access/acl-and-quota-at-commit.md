# BlockPublicAcls, ownership and quotas were checked only when a write began

A model tester made objects public after PutPublicAccessBlock had returned: with a PUT in progress, through a gateway without controllers, and by
completing an earlier upload.

**Cause.** A newer catalog repeated only the check of permissions. The authorizer did not know the ACL or the size of the write. Nodes also ignored
changes of the owner, such as its quota, for a guest's request.

**Fix.** The authorizer keeps both in `writeConstraints`, and checks them under each catalog that the write meets. Complete takes the ACL from its
upload. `CheckKey` also requires the revision of the bucket's owner.

**Cost.** An upload with an ACL that the bucket now refuses can only be aborted, or completed after the setting is removed.

**Test.** `TestGateway/commit-acls`, `TestGateway/commit-quotas`, `TestGuestAccessOlderThanOwnerChangeIsRefused`.
