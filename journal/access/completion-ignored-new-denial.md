# CompleteMultipartUpload committed attributes that the policy denied

**Found by** a model tester. A guest created an upload with `public-read`, tags, a legal hold or a retention. The owner denied the matching action, and the guest still completed it.

**Cause.** Only CreateMultipartUpload evaluated those actions.

**Fix.** The completion also evaluates them and `s3:PutObject` with the upload's values as condition keys, up to its commit. An upload stores
neither the text of its ACL headers nor its storage class. So a condition on those is evaluated for the texts that yield the stored ACL: an `Allow` needs one of them, and a `Deny` all.

An upload of cluster version 3 [stores those headers](completion-ignored-denied-header.md).

**Rejected.** Storing the headers and the creator would be exact, but changes the record format. Applying only a `Deny` would ignore a removed `Allow`.

**Cost.** Whoever completes another principal's upload needs the actions for its attributes. Grant headers that equal a shared canned ACL count as that ACL.
A condition that requires an unusual spelling of a grant, such as `ID=7`, fails at the completion.

**Tests.** `TestGateway/commit-attributes`, and `TestGateway/unstored-headers` for completions that must keep working.
