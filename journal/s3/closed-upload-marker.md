# An upload listing restarted a key after a closed upload

A model tester aborted the upload that ended a page of ListMultipartUploads. The next page repeated the earlier uploads of the key.

**Cause.** Upload IDs were random, and the marker was looked up among the open uploads.

**Fix.** A new ID starts with its creation time, and uploads are compared with the marker as text. If an ID lacks the millisecond of `Initiated`, as
those of earlier releases do, the marker is that time followed by the ID. Such a marker is sent from cluster version 3 on.

**Cost.** An ID has 72 random bits instead of 128. Uploads of one key within one millisecond can change their relative order. The bare ID of a closed
upload of an earlier release still has no position.

**Test.** `TestGateway/upload-marker`, `TestMarkerOfClosedUploadWithRandomID`.

Ordering by ID alone was rejected: it would shuffle the uploads that are open during an upgrade.
