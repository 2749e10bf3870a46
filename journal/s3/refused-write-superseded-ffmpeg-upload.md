# A refused PUT made the gateway discard ffmpeg's upload

**Found by** a model tester, in 3 of 3 trials. While ffmpeg uploaded a key, a client with its `User-Agent` and an append-only key got 403 for that key. Neither upload was stored, and ffmpeg exited with 0.

**Cause.** An upload [superseded the earlier ones](ffmpeg-playlist-order.md) as soon as it was ready to commit, whatever the coordinator then decided.

**Fix.** It supersedes them only once it has succeeded, or has an unknown outcome. The latest of the waiting uploads commits first, so a fast writer still builds no queue. The reproduction now stores all three.

**Cost.** A superseded upload waits for the commit in progress before it is discarded.

**Test.** `TestDelayedRequests/refused-ffmpeg-successor`.
