# The backlog of an ffmpeg that has exited undoes later writes

**Found by** a model tester, without a fault, on an overloaded host. The fourth release has it too. ffmpeg wrote 200 segments faster than real time to one gateway
with `-http_persistent 1`, and exited. A client then replaced or deleted the playlist, and ffmpeg's playlist was current in the end.

## Fixed: uploads that the gateway's host has received

**Cause.** A gateway dated a pipelined request by the socket's latest receipt. So an upload in its own receive buffer, of up to 6 MiB, looked new while later ones arrived.

**Fix.** It is dated by the timestamp of its last packet, and no earlier than the previous request of its connection. The kernel merges packets under the later time, so the date can only be too late.

**Tests.** `TestDelayedRequests/received-ffmpeg-backlog` and `TestStepOfWallClockDatesNoUploadBeforeThePreviousOne`.

## No gateway can tell: uploads in ffmpeg's send buffer

Let the connection's window be closed while another client's write succeeds. In one history ffmpeg has put the playlist into its send buffer, and exited, before that write.
In the other it does both after the response, behind the same backlog. The gateway must discard the upload in the first. In the second that would silently lose the final playlist.

A sender transmits nothing into a closed window, not even its FIN, and stamps a packet only when it sends it. On Linux, a model filled a window, and wrote one more byte and closed
after 0.5 s or after 2.5 s. In two runs of each, the receiver saw the same at 3 s: an established connection, 127,973 bytes in 10 segments, and then a receipt of that byte at 3.0 s.
ffmpeg sends no time in its request. So every rule gives the same answer in both histories, and is wrong in one.

| Other way | Why it fails |
|---|---|
| Keep the window open by reading ahead | A writer that is faster than the gateway fills any bounded buffer |
| Ask whether ffmpeg has exited | Its kernel answers a probe in the same way. It answers data with a reset, and discards the backlog |
| Make ffmpeg wait | It waits only for a full send buffer |
| Delay the other write until the backlog is known | Its keys are unknown until it is read. So one backlog would stop every write to every bucket that ffmpeg may write, at all gateways |

The gateway stores the upload, which has had no response and so is concurrent with the other write. `TestDelayedRequests/persistent-ffmpeg-backlog` stays an expected failure.
