# The last uploads of ffmpeg's persistent connection were dropped

**Found by** a model, without a fault. With `-f hls -http_persistent 1`, ffmpeg exited with 0, and the final playlist was stored in 0 of 20 runs, also by the second release.
The last segment was missing too. A minimal server received every upload.

**Cause.** ffmpeg pipelines its uploads and closes without reading the responses, which resets the connection. The gateway ended the connection at its first
failed response, although it had received more requests.

**Fix.** A reset does not fail the response to a PUT by ffmpeg, so the gateway serves the requests behind it. Each still passes its own check for abandonment.
The final playlist is now current in 20 of 20 runs.

**Limits.** The reset also discards what ffmpeg's host has not yet sent. With segments of 2 MB, 5 of 5 runs in real time were complete, and 4 of 5 at full speed.
A model tester lost segments in 11 of 12 runs with 500 KB at full speed, and in 0 of 6 in real time.

**Test.** `TestDelayedRequests/pipelined-ffmpeg-uploads`.
