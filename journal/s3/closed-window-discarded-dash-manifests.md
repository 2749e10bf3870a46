# A closed receive window made Linux discard ffmpeg's manifests

**Found by** a model tester, as a DASH manifest that stayed at an earlier segment on very slow nodes. A model developer reproduced it and found the cause.

**Symptom.** Four of five nodes ran for 10 ms in each second, and the gateway stopped with a `shutdown_timeout` of 15 minutes. Three ffmpeg processes exited with 0.
All segments were stored, but two manifests were not the final ones. No request had failed.

**Cause.** The remaining manifests were in the send buffer of a process that had exited. Linux aborts such a socket once its probes of a closed window have backed off to 120 s (`tcp_probe_timer`).
That took about 330 s here, and `TcpExtTCPAbortOnTimeout` rose by 2. The window stayed closed because the gateway served small requests from an earlier read-ahead.
Without a stop, slow requests can also take that long to free enough of a large receive buffer. One such run with buffers of 128 KiB lost nothing.

**Fix.** Between two pipelined requests, the gateway reads up to 1 MiB ahead if the socket has input and has received none for a minute.
Each chunk in memory keeps its time of receipt, so that its uploads undo no later write. The same run now stores all three final manifests.

**Cost.** Up to 256 MiB beyond `max_buffered_bytes`, out of the 512 MiB of a stop. A running ffmpeg gets up to 1 MiB further ahead in each such minute.

**Tests.** `TestSlowBacklogReopensReceiveWindow` and `TestReadAheadKeepsTimesOfReceipt`.

**What remains.** The gateway [cannot tell](ffmpeg-backlog-undoes-later-writes.md) whether ffmpeg has exited, so a running one fills any bound, here after 4 hours of that slowness.
`TestSlowBacklogAboveTheMemoryLimit` expects that. By reading, the window of a proxy in TCP mode can also stay closed while the gateway's own opens often enough. The gateway would see nothing of that.
One run of three streams through HAProxy lost nothing.
