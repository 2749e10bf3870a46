# `verify` reported overwritten multipart objects as unavailable

**Found by** a model tester.

**Symptom.** Multipart objects were overwritten and collected during a paced `verify`. It counted them as unavailable and exited with 1, although every GET succeeded.

**Cause.** The inspection read the record again and dropped the replaced blobs, but kept the error from the replaced manifest.

**Fix.** If a manifest or page is unreadable and the record has changed, the key is inspected again with the later record. The report then has the later versions.

**Rejected.** Clearing the error would pass the versions of a rewritten page without reading them.

**Cost.** Such a key is read up to five times.

**Test.** `TestInspectionFollowsMultipartObjectThatWasReplacedAndCollected`.
