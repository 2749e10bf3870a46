# The backlog of an ffmpeg that has exited undoes later writes

**Open. Found by** a model tester, without a fault, on an overloaded host. The fourth release has it too. ffmpeg wrote 200 segments faster than real time to one gateway
with `-http_persistent 1`, and exited. A client then replaced or deleted the playlist, and ffmpeg's playlist was current in the end.

**Cause.** The uploads were still in the client's send buffer. A gateway dates a pipelined request by the socket's latest receipt, so they looked newer than the later write.

**Why no gateway can tell.** Let the connection's window be closed while another client's write succeeds. In one history ffmpeg has put the playlist into its send buffer before that write.
In the other it does so after the response, behind the same backlog. Its kernel sends nothing meanwhile, and stamps a packet only when it sends it. So the gateway receives
the same bytes at the same times in both. It must discard the upload in the first. In the second that would silently lose a new write, such as the final playlist.

Reading ahead would keep the window open only until a bounded buffer is full, which a writer that is faster than the gateway always achieves.

**Test.** `TestDelayedRequests/persistent-ffmpeg-backlog` is an expected failure.
