# Without controllers, hung reads used up a node's request limit

**Found by** a model tester, who hung the reads of one of two disks without a controller majority. After 50 s the node refused requests for its healthy disk too.

**Cause.** An accept holds `replica.mutex` while it reads the index. Probes and fetches waited for that mutex, where the storage layer does not count them. Without controllers, no timeout ends the read.

**Fix.** While its reads are delayed, a device refuses more than 1,024 concurrent probes and fetches, before they take the mutex.

**Cost.** One device lookup and two atomic additions for each probe.

**Test.** `TestFetchesAreBoundedOnlyBehindHungRead`.

**Still open.** A second model tester reached the same limit in 35 to 60 s with listings, whose `register.status` requests wait for that mutex too.
No fix was tried. `TestStatusRequestsBehindHungRead` is expected to fail.
