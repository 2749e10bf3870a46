# A hung disk crashed its node at 10,000 threads

**Found.** A model tester hung one disk under 3,000 GETs per second.

**Cause.** Each blocked read kept a thread, and nothing bounded them below Go's limit.

**Fix.** A device runs at most 64 reading and 64 writing system calls. Other callers wait without a thread.

**Cost.** A disk sees at most 64 concurrent reads of one device.

**Tests.** `TestHungReadsAreBoundedAndAnswered`.
