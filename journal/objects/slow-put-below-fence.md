# A slow PUT got 503 on a busy key

A model tester found it on real processes. A PUT of 75 s was refused after its whole body, if the key had over 256 other large PUTs meanwhile, or a transition
and a DELETE.

**Cause.** A retired blob that the record's history lacks is removed by raising the fence, which refuses every upload that began earlier.

**Fix.** The gateway copies the refused blob to a new one, and commits that, up to twice. The fence stays as it is: delaying it until `orphan-age` would keep a
busy key's garbage for that long.

**Cost.** The response waits for the copy. The PUT still gets 503 if its blob has been collected.

**Tests.** `TestSlowUploadSucceedsAfterFenceOfLaterBlob`.
