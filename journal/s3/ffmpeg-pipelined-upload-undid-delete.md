# ffmpeg's pipelined uploads undid its DELETEs

**Found by** a model tester, without a fault. At full speed with `-http_persistent 1 -hls_flags delete_segments`, 115 of 116 deleted segments remained.

**Cause.** ffmpeg deletes on another connection, which overtakes the backlog of uploads. The kernel dates only the last receipt of a connection,
and the backlog extends into ffmpeg's send buffer, so the upload looked newer than its DELETE.

**Fix.** ffmpeg deletes only what it has uploaded. So a DELETE on a newer persistent connection follows the older connection's first upload of that key,
unless that connection has been idle since the DELETE. The gateway discards the upload if the DELETE reaches its commit first, and otherwise lets the DELETE proceed.

**Failed attempt.** The first version only discarded the upload. Where the upload won the race, it still superseded the DELETE: 12 of 1,496 HLS segments remained, and many of DASH.

**Cost.** With versioning, a discarded segment adds no version.

**Limits.** A deleted segment can remain if its connections reach different gateways, if the uploads stall in the network for over 250 ms, or if the DELETEs lag over 600 ms behind them.
These follow from the rule, and were not run.

**Tests.** `TestDelayedRequests/persistent-ffmpeg-deletes` and `TestPipelinedUploadDoesNotSupersedeItsDelete`. The model tester's reproduction, a DASH stream and two HLS streams of 1,500 segments now leave no deleted segment.
