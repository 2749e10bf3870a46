# The backlog of an ffmpeg that has exited undoes later writes

**Open. Found by** a model tester, without a fault, on an overloaded host. The fourth release has it too. ffmpeg wrote 200 segments faster than real time to one gateway
with `-http_persistent 1`, and exited. A client then replaced or deleted the playlist, and ffmpeg's playlist was current in the end.

**Cause.** The uploads were still in the client's send buffer. A gateway dates a pipelined request by the socket's latest receipt, so they looked newer than the later write.

**Not attempted.** A pipelined upload could be dated from the start of its connection's backlog. A stream that lags for hours would then lose every upload of a key that another client has changed meanwhile.

**Test.** `TestDelayedRequests/persistent-ffmpeg-backlog` is an expected failure.
