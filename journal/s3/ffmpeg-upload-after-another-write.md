# An upload by ffmpeg was discarded directly after another client's write

**Found by** a model's reading of the cost of [the order of playlists](ffmpeg-playlist-order.md). On real processes, an upload that began after the response to another client's PUT
was discarded in 300 of 300 trials. ffmpeg reads no response, so it would have exited with 0.

**Cause.** `TCP_INFO` dates a receipt in ticks. An upload therefore yielded to every PUT or DELETE that had arrived up to 25 ms before it, plus the error of the gateway's reading of the coordinator's clock.

**Fix.** The gateway takes the timestamps of packets (`SO_TIMESTAMPNS`), and clock readings have microseconds. An upload that certainly ended after the coordinator had received
the other write is stored. A refused one is repeated up to three times, each after a new reading. Now 0 of 300 are discarded.

**Rejected.** Without the margin alone, an upload would undo a DELETE that follows it within a tick.

**Limit.** The remaining error is the fastest of those replies, which takes one message, while the other write needs a commit and a response. Without timestamps, as on other systems than Linux, the 25 ms remain.

**Cost.** The host's kernel reads its clock for each packet, and a record stores about 16 more bytes. Neither was timed.

**Tests.** `TestUnawaitedWriteDirectlyAfterResponseIsStored` and `TestReceiptsExcludeNoDelayOfTheServer`.
