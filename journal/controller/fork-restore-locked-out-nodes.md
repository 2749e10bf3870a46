# A restore after a fork locked nodes out

**Found.** A model tester let three nodes start from rolled-back controllers, and then restored as `catalog_forked` advises. Their
partitions did not recover, and each later start failed with "another process has started".

**Cause.** The restore took each device's incarnation from the selected side of the fork, and its recorded position from the backup of
the other. The running processes held incarnations that the catalog lacked.

**Fix.** The restore merges the starts and losses of all sides, and drops the positions of devices that the selected side lacks. A node
whose start no collected catalog shows exits, and its service manager starts it again.

**Cost.** Those devices are surveyed, as all are after a restore.

**Tests.** `TestRestoreKeepsStartsOfDiscardedBranch`, `TestNodeStopsIfRestoreDiscardedItsStart`.
