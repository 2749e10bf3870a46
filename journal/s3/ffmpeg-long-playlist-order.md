# A long earlier playlist replaced the final one at one gateway

**Found by** a model tester, without a fault. At full speed with playlists of 300 KB and a connection for each, 3 of 13 stored playlists lacked `#EXT-X-ENDLIST`.

**Cause.** A playlist above the receive window arrives only as the gateway reads it, which is after ffmpeg has opened the next connection.
The [order of the connections](ffmpeg-playlist-order.md) applied only within 25 ms of the kernel's times.

**Fix.** It now applies if the first upload would have ended within 1 s after the start of the second, had the gateway not delayed it. It also overrides the kernel's times.

**Cost.** Of two ffmpeg processes that upload one key at once, the one that connected first loses even if it ends up to 1 s after the other has begun.

**Limits.** The coordinator still compares the kernel's times. If a gateway stalls for over 600 ms and then commits the earlier long playlist first, the final one can count as overtaken. That was not run.

**Tests.** `TestUploadAboveReceiveWindowPrecedesTheNextConnection` and `TestRecordingDoesNotPrecedeAnUploadThatItOutlasts`. The model tester's reproduction stored 8 of 8 final playlists, which alone proves little.
