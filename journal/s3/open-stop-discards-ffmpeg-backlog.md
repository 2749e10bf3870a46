# Open: a stopping gateway discards the backlog of a fast ffmpeg

**Found by** a model tester, on real processes, in 2 of 2 runs. ffmpeg wrote 12,000 segments at full speed through HAProxy's TCP port, and its gateway got SIGTERM.
About 500 segments were missing, and ffmpeg exited with 0. The fourth release loses segments in a stop too.

**Cause.** Inferred: the connection stays open while it has a backlog, so the shutdown closes it with uploads in the socket buffers. ffmpeg repeats only its current one.
In a third run the gateway exited after 16 s, so the shutdown probably also takes such a connection for idle between two requests. The test shows only the close at its timeout.

**Failed attempt.** [Ending the output at once](ffmpeg-at-a-stopping-gateway.md) makes ffmpeg reconnect, and loses no segment. But its new connection overtakes the backlog,
so an early playlist replaced the final one.

**Not tried.** End the output shortly before the shutdown does, and refuse the backlog's writes of keys that have a newer write. That needs the times at which ffmpeg sent them.

**Test.** `TestEndOfShutdownServesUploadsThatTheClientHasSent`, expected to fail.
