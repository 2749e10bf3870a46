# Open bugs in uploads, bucket logs and the cold ring

Model testers found these on the unchanged binary of 98c747e1. None loses data. No fix has been tried yet, so each has only a plan.

| Bug | Cause | Plan | Expected failure |
|---|---|---|---|
| An upload names the bucket's owner as its initiator. | Neither the record nor the listing index stores one. | Add it to both, under a gate. | `TestGateway/upload-details` |
| CreateMultipartUpload omits the headers of an abort rule. | Only ListParts evaluates the rule. | Share that code. | The same |
| CreateMultipartUpload refuses headers of nearly 8 KiB. | The entries for later authorization count towards the limit. | Count them separately. The coordinator validates too, so this needs a gate. | The same |
| A part that was sent without a checksum returns none. | The manifest drops the computed CRCs. | Keep the default one. | The same |
| A gateway that has missed PutBucketLogging omits requests with invalid credentials, and counts no loss. | Nothing confirms the catalog for such a request. | Hold the lines in a bounded queue until one quorum read has confirmed the bucket. A read for each request would amplify forged traffic. | `TestGateway/stale-logging` |
| A twelfth node creates the cold ring, and the cluster can then never shrink below 12. | No transition drops a ring. | Drop a ring that no bucket or storage class has used. | `TestUnusedColdRingPermitsARevocation` |
