# A long copy had no version ID header

This bug is [fixed](long-copy-keeps-id-on-busy-key.md), and its test is an assertion.

**Found by** a model's reading of the code.

**Symptom.** The response to a copy of over 20 s lacks `x-amz-version-id`.

**Cause.** The headers must leave after 20 s, or clients time out. A version ID contains the timestamp of the commit, which orders the versions of a key and selects their page.

**Why it stays.**

| Option | Objection |
|---|---|
| Assign the timestamp when the headers leave | A write during the rest of the copy would be ordered after a version that commits later |
| An ID that is independent of the order | It needs a new format of records and pages, with an index from ID to page. Not built |
| An HTTP trailer | The SDKs take the ID from the headers |

**Attempt.** A build sent interim responses in place of the spaces, so that the final headers follow the commit. Each client copied for 70 s on real processes:

| Keep-alive | AWS CLI | pyarrow | mc, s5cmd |
|---|---|---|---|
| Spaces, unchanged | Succeeds without the ID | Succeeds | Succeed |
| `100 Continue` | Succeeds with the ID | Times out: curl does not count interim responses as progress | Succeed |
| `102 Processing` | Reports success after 22 s, before the commit | Times out | Succeed |

So `100 Continue` cannot serve the AWS SDK for C++. For other clients it would withdraw the [documented](../../docs/s3-compatibility.md#long-copies) 200 after 20 s,
and depend on every proxy forwarding interim responses, which was not tested. While that 200 precedes the commit, it cannot hold an ID that contains the commit's timestamp.

The body has the ID in a `VersionId` element.

**Test.** `TestDelayedRequests/long-copy-version` is an expected failure.
