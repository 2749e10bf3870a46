# A stopping gateway cost ffmpeg a segment, and then the stream

**Found by** a model tester, [behind a proxy in TCP mode](ffmpeg-live-stream-aborted-by-restart.md). A direct connection with `-http_persistent 1` ends in the same way.

**Cause.** The gateway answered with `Connection: close`, which ffmpeg does not parse. After each upload ffmpeg reads once, without blocking. That read found the previous response, so the upload to the closed
connection counted as stored, and the next one failed.

**Fix.** A stopping gateway sends no such response, and only ends its output. The read then finds the end of the input, and ffmpeg repeats the upload on a new connection. The gateway serves what still arrives.
With ffmpeg 8.1 and HAProxy in TCP mode, three restarts then lost none of 60 segments.

**Failed attempt.** The first version did so after any upload. Another model tester showed that a fast writer then opened several connections, and a playlist in an old one's backlog replaced the final one.
The gateway now keeps a connection while its next request has begun, which `TestDrainingServerKeepsConnectionWithBacklog` checks.

**Cost.** A repeated upload can be stored twice. A proxy in HTTP mode that forwards `Connection: keep-alive` gets no response to that upload.

**Limits.** ffmpeg repeats no DELETE, so it still exited with `-hls_flags delete_segments`, unless it had `-ignore_io_errors 1`. By reading, a connection without an upload during `shutdown_delay` ends as before.
A proxy in HTTP mode avoids both.

**Test.** `TestDrainingServerEndsOutputWithoutResponseAndServesLaterUploads`.
