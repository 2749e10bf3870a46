# ffmpeg's uploads could take effect out of order

ffmpeg [never waits for a response](../controller/ffmpeg-uploads-discarded.md). Its upload has an unknown outcome, and is concurrent with every later request, so no promise is broken.

**Symptoms.**

- A model tester paused a gateway for 22 s. An upload then undid a DELETE that had succeeded after ffmpeg's exit.
- A model found that, without a fault, an earlier HLS playlist can replace the final one. That happened in 6 of 20 runs at full speed, in 5 of 20 with the second release,
  and in 1 of 20 in real time. Each upload has its own connection. With `-http_persistent 1` it happened in 0 of 20.

**Attempts.** Four variants ran on real processes with ffmpeg 8.1.2 and a gateway that was paused for 8 to 14 s. Each count is of 8.

| Variant | Undone DELETEs | Failure |
|---|---|---|
| Unchanged | 8 | |
| Refuse an upload that waited over 2 s | 0 | 8 uploads that nothing had replaced were discarded |
| Refuse it if its key changed after its arrival | 0 | Queued playlists refuse each other: the final one was current for 1, against 5 |
| The same for every upload, without the 2 s | 0 | The final playlist was current for 2 without any pause |
| Refuse it only if its key changed between its arrival and the end of the pause | 0 | 8 recordings that ended after the DELETE were discarded, against 0 |

ffmpeg exited with 0 for every discarded upload.

**Why no fix is exact.** A paused gateway's kernel takes only one receive buffer of an upload. The rest waits in the sender's kernel, where ffmpeg may have finished it before the DELETE
or after it. The gateway receives the same bytes at the same times in both cases. It must discard the upload in the first, and store it in the second.
The request carries no time of its end and no sequence number, so playlists that reach different gateways cannot be ordered either.

**A fix that was undone.** A gateway ran one host's uploads of a key in the order of their connections, and waited at most 5 s for that.
The final playlist was then current in 131 of 131 runs, against 122. A model tester showed that it broke P2 without any fault:

| Case | With the queue | Without |
|---|---|---|
| ffmpeg writes 600 segments and exits. Queued playlists undo a later PUT or DELETE. | 4 of 4 | 0 of 4 |
| An idle connection of the same host delays one upload, which undoes a PUT 30 ms after ffmpeg's exit. | 10 of 10 | 0 of 10 |
| nginx reuses connections, which overtake the queue, and the final playlist is stale. | 5 of 10 | 0 of 10 |

Discarding the earlier upload was rejected, because a versioned bucket would lose a version.

**Tests.** `TestDelayedRequests/late-ffmpeg-upload` and `reordered-ffmpeg-uploads`.

**Later.** [The order of arrival](../gateway/writes-ordered-by-arrival.md) refuses a late upload that fits into the receive buffer. Both tests now assert that.
[Two further rules](ffmpeg-playlist-order.md) cover the first 600 ms.
