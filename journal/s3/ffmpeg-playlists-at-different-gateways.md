# An earlier playlist replaced the final one through another gateway

**Found by** a model, as the remainder of [the order of playlists](ffmpeg-playlist-order.md). Only the tolerance of 600 ms applied between gateways.

**Fix.** A record stores a lower bound of the start of its latest upload by ffmpeg, from [exact times of receipt](ffmpeg-upload-after-another-write.md). The coordinator refuses an upload
that certainly began before that, unless it ended over 1 s later. The TCP port of the example balancers also sends all connections of one ffmpeg to one gateway.

| Pause between a 300 KB upload and the final one, at two gateways | The earlier one was current, of 100: before | After |
|---|---|---|
| 5 ms | 41 | 0 |
| 1 ms | 97 | 1 |
| None | 100 | 53 |

**Cost.** An upload with a connection of its own takes one more round trip. With versioning, a refused one adds no version.

**What remains, and why.** Uploads that begin closer together than the latency of a message, and those on either side of a takeover. Let A be sent just before B, and swap the two in a second history.
If the network delays the first by twice their distance, every gateway receives the same bytes at the same times in both. ffmpeg sends no time and no sequence number, so any rule is wrong in one of them.
One gateway is safe there, because both connections take the same path. A takeover loses the clock of the stored time, and reference time is too coarse to replace it.

**Tests.** `TestUnawaitedWriteUndoesNoAwaitedReplacement` and `TestUploadPrecedesTheNextUnlessItOutlastsIt`. `TestUploadsAtDifferentGatewaysWithinTheLatencyOfMessages` is expected to fail.
