# Not changed: a policy that requires a tag or a lock refuses multipart uploads

**Reported by** a model. Under a `Deny` of `s3:PutObject` without a certain `s3:RequestObjectTag` or `s3:object-lock-legal-hold`, PutObject and CreateMultipartUpload succeed
with that header, and UploadPart and CompleteMultipartUpload get 403. Real processes of the second release and of this one give the same answers.

**Amazon S3** was not tested. The evidence is that it refuses such uploads too:

- In [boto3 issue 2675](https://github.com/boto/boto3/issues/2675), of 2020, the project reproduced the denial of UploadPart under a policy that required a tag key. No later change was found.
- [Tagging and access control policies](https://docs.aws.amazon.com/AmazonS3/latest/userguide/tagging-and-policies.html) names PutObjectTagging, PutObject and POST for `s3:RequestObjectTag`.
- [Enforce conditional writes](https://docs.amazonaws.cn/en_us/AmazonS3/latest/userguide/conditional-writes-enforce.html) tells a policy to exempt the steps of an upload that do not accept the required header.

No source on the lock keys was found.

**Decision.** No promise is broken, and the refusal has no effect. Using the upload's values, as for [ACL headers](required-acl-refused-multipart-uploads.md),
would make stored policies allow requests that they deny today. A policy can exempt the parts with `s3:ObjectCreationOperation`, but not the completion.
