# The lingering close of nginx discarded a DASH stream

**Found by** a model tester, who also verified the fix.

**Symptom.** After a gateway's SIGKILL, port 9000 of the example nginx discarded the next 30 s of a DASH stream with `-http_persistent 1`.
The final manifest listed the missing segments, and ffmpeg exited with 0.

**Cause.** DASH starts the PUT of a segment before it has the body. When the upstream fails during a body, nginx reads and discards
the connection's input for `lingering_time`, so ffmpeg's writes succeed.

**Fix.** `lingering_close off` in `location @ffmpeg`. The next write of ffmpeg fails.

**Cost.** The reset can discard an error response that ffmpeg has not read. The segment in progress is still lost.
In the rerun, DASH streams with `-ignore_io_errors 1` kept 14 or 15 of 16 segments, and those without it ended with an error.

**Test.** `TestNginxResetsFFmpegConnectionAfterGatewayFailure`.
