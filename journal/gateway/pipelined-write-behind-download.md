# A write expired behind a long download

**Found by** a model.

**Symptom.** A write that was pipelined behind a response of over 25 s got 503, although its client was reading that response.

**Cause.** Its whole wait in the socket counted as a sign that the client had [abandoned it](paused-gateway-committed-abandoned-requests.md).

**Fix.** While a connection has output, it samples the acknowledged bytes once per second. The latest interval in which they rose at least every 25 s
does not count. The gateway's pauses within it do, and so does the longer of the silences before and after it.

**Rejected.** Counting completed writes to the socket. They also succeed while the client is cut off, and block for over 25 s while it reads slowly.

**Result.** On real processes, PUTs behind 35 s of reading at 20 and 800 KB/s got 503 before, and 200 after. Behind an unread response or a pause of 27 s, they still get 503.

**Cost.** One sample per second for each connection with output, for which a blocked write wakes.

**Tests.** `TestWritePipelinedBehindLongDownload` and `TestAgeOfRequestBehindEarlierOutput`.
