# The restore of a newer backup stayed below the epochs of an earlier restore

**Found.** A model, by reading. On real processes it took two backups 120 s apart, restored the older one, and moved all data. It then lost all system disks and restored the newer one.
No GET was answered, `status` said only `degraded`, and `partition rebuild` refused every partition.

**Cause.** The gap of the ring epoch grew with the age of the backup, so the newer one got the lower epoch. The voters' promises were above it: no ballot could exceed them,
and they did not count as [discarded](move-after-discarded-placement.md).

**Fix.** The epoch of a restore is also at least the number of half seconds since a fixed date, whichever backup it loads. The same steps then gave `placement_lost`, and the rebuild ended it.

**Cost.** Ring epochs after a restore have nine digits. The bound depends on the leader's wall clock.

**Test.** `TestRestoreOfANewerBackupPassesTheEpochsOfAnEarlierRestore`.
