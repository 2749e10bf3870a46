# A repeated failed PUT left a tombstone from 1970

**Found by** a model's reading of the code; a model tester reproduced it.

**Symptom.** A coordinator paused while `If-Match` PUTs went to absent keys. Long uploads to other keys of the partition then failed with 503 after their whole body.

**Cause.** A retry always proposes, to supersede its earlier attempt. For an absent key that was a tombstone with `WrittenAt` 0. It was reclaimed after the next checkpoint, which fenced every absent key.

**Fix.** The draft for an absent key gets the current time, as its re-proposal already did. It costs nothing.

**Test.** `TestTombstoneOfRepeatedFailedWriteHasItsTime`.

**Incomplete first fix.** It gave a time only to the tombstone of an absent key. A second model tester showed the same failure with an existing tombstone, so every proposed one now gets the current time.
