# A repeated completion ignored a denied ACL header

**Found by** a model tester, on real processes.

**Symptom.** A repeated CompleteMultipartUpload got 200 with the ETag and version ID, although a `Deny` on `s3:x-amz-acl` covered its upload. It changed nothing.

**Cause.** [An earlier fix](required-acl-refused-multipart-uploads.md) defers those conditions until the upload is read. A repetition finds no upload, so nothing decided them.

**Fix.** The version keeps the upload's headers, and a repetition is authorized with them. Reads and copies of the version omit them.
Using the repetition's own headers would answer 403 to the retry of a completion that has succeeded.

**Cost.** A multipart version stores its ACL headers and storage class.

**Tests.** `TestGateway/required-upload-header` and `TestVersionOmitsUploadHeaders`.
