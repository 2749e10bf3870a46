# A second reader found the changed tests of abandoned writes and of three limits as strict

A model that wrote none of these changes read their diffs.

| Test | Change | Verdict |
|---|---|---|
| `TestDelayedRequests/late-ffmpeg-upload`, `reordered-ffmpeg-uploads` | Inverted, with 1 s before the later write | Narrower alone: the old timing still shows the symptom. `TestWritesThatArriveCloseTogetherCommitInAnyOrder` asserts that limit, and the docs state it |
| `TestWritePipelinedAfterSuspension` | Inverted into a case of `TestWritePipelinedBehindLongDownload` | Stricter |
| `TestDelayedRequests/long-copy-version` | Inverted | Stricter: the header must equal the stored ID |
| `TestGateway/unstored-headers`, `denied-grant`, `older-upload-policy` | The old upload is built through `object.Service` | As strict |
| `TestFaultOfOneNodeCausesNoLastingWait`, `TestSlowDownloadInLargeSteps`, `TestRestoreOfFormatVersion1AfterLag`, `TestRestoreOfFormatVersion1WithExpiryMarker` | `ExpectFailure` became an assertion | As strict: the conditions are the same |
| `TestListingFailsOverFromPausedCoordinatorBeforeTimeout` | `ExpectFailure` was deleted | As strict: the remaining lower bound, `maxClientDelay`, exceeds `attemptTimeout` |
