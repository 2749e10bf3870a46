# The example HAProxy discarded a slow backlog of ffmpeg

**Found by** a model tester.

**Symptom.** With slow nodes, 351 of 600 segments were stored through port 9080, and ffmpeg exited with 0.

**Cause.** That port inherited idle timeouts of 60 s. The gateway withholds its responses, so HAProxy reset the connection with its send buffer still full.

**Fix.** Both examples have 15 minutes on that port.

**Cost.** A dead client keeps its connection for that long.

**Test.** `TestTCPPortsOutlastTheBacklogOfAStoppingGateway` reads the examples. The tester's script showed the effect with the real programs.
