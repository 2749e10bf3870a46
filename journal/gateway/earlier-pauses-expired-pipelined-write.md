# Pauses that preceded a pipelined write expired it

**Found by** a model tester. After two pauses of 15 s during a download, a PUT that was then pipelined behind it got 503.

**Cause.** [The age of the request](pipelined-write-behind-download.md) included all pauses since the download began.

**Fix.** Each sample of the output also reads the time since the client's latest data. Only that much of the pauses so far can have followed the request, so the rest is omitted.

**Earlier attempt.** A history of the server's last 25 pauses was reported to fail on real processes. It passed the ten cases below, so that failure is unexplained. The fix needs no history.

**Result.** Ten orders of pauses, reads and the PUT ran on real processes. Three got a needless 503 before. After the fix none does, at about 20 to 800 KB/s with three receive buffer sizes.
The three cases with 27 s or more of pauses or silence after the PUT still get 503.

**Limits.** A suspension of the host during the connection counts, also if it preceded the request.
`TestWritePipelinedAfterSuspension` is expected to fail. No fix was tried.

**Cost.** One more system call per second for a connection with output.

**Tests.** `TestOnlyPausesAfterArrivalAgeRequest` and `TestWritePipelinedBehindLongDownload`. The latter skipped when its host stalled. It now repeats such a run
on a doubled time scale, and fails at once for a refusal that no measured delay explains.

**Later.** Input that follows a sample now drops the suspensions before that sample. The test became `TestWritePipelinedBehindLongDownload/earlier-suspension`.
