# Four wrong details of multipart uploads

**Found by** model testers, the first with ceph/s3-tests.

| Symptom | Cause | Fix |
|---|---|---|
| `Initiator` was the bucket's owner. | Nothing stored it. | An internal header of the upload names any other tenant, and the listing index copies it. An unsigned upload has no `Initiator`. |
| CreateMultipartUpload omitted `x-amz-abort-date`. | Only ListParts evaluated the rule. | Both share that code. |
| It refused headers of nearly 8 KiB that PutObject accepts. | The internal headers for later authorization counted towards the limit. | They have a limit of their own. Only gateways validate, so this needs no gate. |
| A GET of a part that was sent without a checksum returned none. | The manifest dropped all computed CRCs. | It keeps that of the object's algorithm. |

**Cost.** One byte for each upload in the index, and up to 8 for each part in a manifest. Uploads from before cluster version 5 still name the owner, and earlier manifests have no such checksums.

**Test.** `TestGateway/upload-details`.
