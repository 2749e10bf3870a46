# Repair waited for minutes after a slow node had recovered

**Found by** a model, in [runs with 48 nodes](../measurements/48-nodes-with-slow-ones.md). Three minutes after the slow nodes had their processors back, the cluster was idle and still not `ok`, in two runs.

**Cause.** The delay between attempts on a partition doubles up to 30 minutes, and ends early only when a device returns or restarts. A slow device never counts as down, so its recovery ended nothing.

**Fix.** After an attempt that has timed out, or met a silent primary that counts as up, the next delay is at most 32 s. A down primary and a lost object keep the long delays.

**Cost.** A slow node gets the incomplete keys of each partition every 32 s. A partition whose keys exceed the daemon's memory still waits 16 times as long.

**Test.** `TestRepairResumesSoonAfterSlowHolderRecovers`.
