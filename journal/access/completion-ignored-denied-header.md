# CompleteMultipartUpload ignored a later denial of a header

**Found by** a model tester. A guest created an upload with `x-amz-grant-read`. The owner denied that header, the guest completed the upload, and the object was public.
A later `Deny` of a storage class, or of every ACL but `bucket-owner-full-control`, was ignored too.

**Cause.** An upload [did not store the text of those headers](completion-ignored-new-denial.md). A `Deny` had to match every text that yields the stored ACL.

**Fix.** From cluster version 3 an upload keeps them among its stored headers, under the prefix `upload:`, and the completion evaluates the policy with them.
The version omits them. The record format is unchanged. For an older upload with a shared ACL, a `Deny` that is not negated needs to match only one text of a grant header.

**Rejected.** Applying every `Deny` that matches one possible text. A policy that denies one storage class would then deny every completion.

**Cost.** Those headers count toward the upload's 8 KiB of stored headers. An older `public-read` upload is denied by a `Deny` of the equivalent grants.

**Limits.** An upload from before cluster version 3 escapes a later `Deny` that depends on its storage class, or on which header gave it a private ACL. Neither changes the object.
`TestGateway/older-upload-policy` shows that and [the opposite case](required-acl-refused-multipart-uploads.md), and is expected to fail.
No fix is possible. b0d198e validates the storage class and discards it, so a denied upload and a permitted one have equal attributes. Refusing both would
fail ordinary uploads during an upgrade. An upgraded gateway cannot store the headers earlier, because a coordinator of b0d198e would copy them into the version.

**Tests.** `TestGateway/denied-grant`, `denied-upload-header` and `unstored-headers`. On real processes, four such completions got 200 before and 403 after.
