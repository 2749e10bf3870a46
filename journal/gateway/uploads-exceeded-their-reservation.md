# Uploads held twice their reservation

**Found by** a model tester. 1,800 slow uploads of 1.1 MiB reserved 1.9 GiB, and took a node to 5 GiB.

**Cause.** A transfer reserved its size. A pooled buffer is rounded up to a power of two, and a body is held twice: for its digest, and in stored form.

**Fix.** The estimates use `buffer.GetCapacity`, and count both forms and the parity. Slots are still charged for the size of the object. The rerun peaked at 1.3 GiB.

**Cost.** A gateway admits a half to a quarter as many transfers of up to a few MiB at once. The reservations of large ones are unchanged.

**Test.** `TestMemoryEstimatesCoverPooledBuffers`.
