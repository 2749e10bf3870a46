# ffmpeg's exit discarded its last segments

**Found by** a model tester, without a fault. With `-http_persistent 1` and input faster than real time, the last segments were missing, and ffmpeg exited with 0.

**Cause.** ffmpeg closes its socket with unread responses, or one arrives after the close. Its kernel then resets the connection, and drops the uploads in its send buffer.
[Serving what had arrived](ffmpeg-pipelined-uploads-dropped.md) could not bring those back.

**Fix.** The gateway sends nothing while ffmpeg pipelines, so the close is orderly and the kernel delivers everything. Such a response is withheld for 250 ms, in case a proxy waits for it.
Once a request has followed a withheld response, the client is known not to wait.

**Cost.** Behind a proxy that forwards `Connection: keep-alive` and chunked bodies, each response to ffmpeg takes 250 ms longer. Another proxy answers ffmpeg itself, which no gateway can prevent.

**Tests.** `TestPipelinedUploadsOutlastTheCloseOfTheirClient`, `TestWithheldResponsesReachAClientThatWaits` and `TestNoResponseFollowsDiscardedOnes`.
