# Open: a long copy has no version ID header

**Found by** a model's reading of the code.

**Symptom.** The response to a copy of over 20 s lacks `x-amz-version-id`.

**Cause.** The headers must leave after 20 s, or clients time out. A version ID contains the timestamp of the commit, which orders the versions of a key and selects their page.

**Why it stays.**

| Option | Objection |
|---|---|
| Assign the timestamp when the headers leave | A write during the rest of the copy would be ordered after a version that commits later |
| An ID that is independent of the order | It needs a new format of records and pages, with an index from ID to page. Not built |
| An HTTP trailer | The SDKs take the ID from the headers |

The body has the ID in a `VersionId` element.

**Test.** `TestDelayedRequests/long-copy-version` is an expected failure.
