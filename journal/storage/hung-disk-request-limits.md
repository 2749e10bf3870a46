# A hung disk used up the request limits of its node

**Found.** Two model testers hung one of a node's two disks under PUTs. After some minutes the healthy disk's partitions answered `SlowDown`,
and `device stop` failed.

**Cause.** A request holds a share of the process's limits until it is answered, and those that waited for the hung disk never were.

**Fix.** The [watchdog](hung-disk-unreported.md) answers them after 15 s. From about 500 ms without progress, a device admits only 512 waiting
reads, 512 batches, 64 MiB of blob files and 64 accepts behind a read.

**Cost.** A disk that stalls briefly under heavy load refuses the excess, which other voters then take.

**Tests.** `TestHungReadsAreBoundedAndAnswered`, `TestHungWritesAreBoundedAndAnswered`, `TestAcceptsBehindHungReadAreBounded`.
