# The breakers ignored the bytes of uploads

**Found.** A model tester aborted 40 MiB of open uploads by a rule and by a purge, against a limit of 4 MiB. No breaker tripped.

**Cause.** The plan left the size of an upload at 0, and the update did not check it.

**Fix.** The plan states the size of the parts. From cluster version 3 on, the update refuses a removal that states less.

**Cost.** An upload that receives a part between plan and removal waits for the next pass.

**Tests.** `TestUploadRemovalsStateTheSizeOfTheirParts`.
