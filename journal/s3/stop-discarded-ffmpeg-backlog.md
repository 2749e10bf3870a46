# A stopping gateway discarded the backlog of a fast ffmpeg

**Found by** a model tester, on real processes. ffmpeg wrote 12,000 segments at full speed through HAProxy's TCP port, and its gateway got SIGTERM.
About 500 segments were missing, and ffmpeg exited with 0. The fourth release loses segments in a stop too.

**Cause.** ffmpeg repeats only its current upload. The gateway closed the connection with a backlog at `shutdown_timeout`, or earlier if it found no input between two requests.
By reading, a request also expired after 25 s behind the earlier ones of its connection, even without a stop.

**Fix.** The gateway ends its output 2 s after closing its port, and serves all input, also beyond `shutdown_timeout`. That input is dated no later than the closing of the port,
so the coordinator refuses an old playlist once ffmpeg has written a newer one elsewhere. ffmpeg ignores the end of the output for DELETEs and for DASH. Those connections
are read into memory and then reset, so that ffmpeg fails. The wait behind its own uploads no longer expires a request.

Each row is one run with ffmpeg 8.1, 9,000 segments of 7 KB, a `shutdown_delay` of 3 s and a `shutdown_timeout` of 5 s.

| Output | Before | After |
|---|---|---|
| HLS through HAProxy | Exit 0, 846 segments missing | Exit 0, none missing, the final playlist current. The stop took 47 s |
| The same, with 3,000 segments | Exit 0, 1,180 missing, no final playlist | Exit 0, complete |
| With `delete_segments` | Exit 224 | Exit 224 |
| With `delete_segments` and `-ignore_io_errors 1` | Exit 0 | Exit 0. Two deleted segments remain, whose DELETEs met the reset |
| DASH, directly | Exit 224 | Exit 0, complete. With 30,000 segments it exits with 224, and the stored ones have no gap |

**Failed attempts.** [Ending the output at once](ffmpeg-at-a-stopping-gateway.md) let an early playlist replace the final one.
The first version of this fix left 2,819 deleted segments with `-ignore_io_errors 1`: at the next gateway the connection of the DELETEs was the older one, which
[their rule](ffmpeg-pipelined-upload-undid-delete.md) excluded. It now also applies if the uploads' connection was open when the DELETE arrived, and the gateway has seen no other upload of that key.

**Cost.** A stop with such a connection takes up to 4 s longer, and with a backlog up to 10 minutes and 512 MiB. The systemd units allow 12 minutes.
Another client's write during the stop wins over ffmpeg's later uploads of that key on the old connection.

**Limits.** By reading: ffmpeg ignores a failure of its very last DASH upload or DELETE, so a reset can still go unnoticed there. SIGKILL, a crash and the end of those 10 minutes discard the backlog.

**Tests.** `backlog_shutdown_linux_test.go` and `TestDelayedRequests/reconnected-ffmpeg`. `TestEndOfShutdownServesUploadsThatTheClientHasSent` now calls `FinishBacklogs`, as the gateway does in place of `Close`.
