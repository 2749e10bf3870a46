# A stop closed the idle connection of the DASH manifest

**Found by** a model tester. During one stop, 4 of 15 live DASH streams with `-http_persistent 1` lost their final manifest, and ffmpeg exited with 0.

**Cause.** The DASH muxer has one connection for each track and one for the manifest. The latter is idle during a segment, so the gateway closed it 4 s after its port, and kept serving the segments.

**Fix.** An idle persistent connection stays open while another one is in an upload. The muxer always has one, because it sends the head of a segment at that segment's start.
With real ffmpeg 8.1.2, directly and through both ports of HAProxy, 4 of 15 streams lost the manifest before and 2 failed. All 15 are now complete.

**Rejected.** Keeping every idle connection until `shutdown_timeout` would lengthen the stop for HLS too. Resetting an idle one would make HLS fail where it now reconnects.

**Cost.** A stop waits for a live DASH stream until `shutdown_timeout` and one more segment. It did so before, unless the closed connection made ffmpeg fail.

**Tests.** `TestShutdownKeepsIdleConnectionDuringUploadOnAnother` and `TestEndOfShutdownResetsNoInactiveConnection`.

## No gateway can protect the last segment

In ffmpeg 8.1.2, `libavformat/dashenc.c` sends this for segment N: its head, and after its duration its body, the manifest, and at once the head of N + 1.

| Function | Behaviour |
|---|---|
| `dashenc_io_close` | Discards the result of the body's write and of the one read after it. So no response or end of the output has an effect |
| `dash_write_packet` | Fails only if it cannot write the head of a segment or, without `-streaming 1`, of a manifest. `-ignore_io_errors 1` ignores both |
| `dash_write_trailer` | Discards the result of the last segment and the final manifest, and returns 0 |

So once ffmpeg has written the head of its last segment, nothing that a gateway does changes its exit code. Nothing marks that segment as the last one.
A gateway that exits in bounded time ends a long stream during some segment N, and the stream whose last segment is N looks the same until then.
It cannot aim between two segments: the head of N + 1 follows the body of N without a wait, so any reaction to that body comes too late.

A longer `shutdown_timeout` only moves that segment. A proxy in HTTP mode avoids the loss, because it keeps ffmpeg's connections.
`TestLastSegmentThatOutlastsTheStop` expects the loss. `TestUploadAfterShutdownOfIdleConnection` does so for a manifest whose segments go to another gateway.
