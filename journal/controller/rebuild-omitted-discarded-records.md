# A rebuild after a restore omitted intact records

**Found by** a model tester, on real processes. A forced restore without any node's catalog used a backup from before the cold ring. After the rebuild of the
[replacement ring](replacement-cold-ring.md), 10 of 32 objects answered 404, although their records and fragments were intact. A completed move of a hot partition had the same effect.

**Cause.** A rebuild read only its voters. The lists of a restored catalog need not share a device with those that the restore has discarded.

**Fix.** Unless a voter knows a checkpoint from after the latest restore, the coordinator first asks every other device with `register.scan_discarded`.
A replica answers with its records if it has promised a skipped epoch. The coordinator installs the highest checkpoint on one primary, and copies all later records to it.
The rebuild then continues as before, and repair finds the copies of the blobs. The order of a `placement_lost` partition has `IsAfterDiscard`.
Its rebuild waits for a device in service that is down, and `partition rebuild` refuses to give the order meanwhile.

**Rerun.** With 64 keys, of which 16 were overwritten and 8 deleted just before the crash, every GET and the listing were right after the rebuild and after the sweeps.
That held for the replacement cold ring, and for two rounds of hot moves, after which 11 keys were wrong without the fix.

**Cost.** One request to each device for each such partition, and a scan of each former replica. Every device in service must be up, or be removed.

**Failed attempt.** At first every rebuild without a checkpoint since a restore waited for the devices that are down. `TestOperator` showed that this blocks the rebuild of an ordinary lost quorum.

**Limits.** The disks of a node that is newer than the backup are not read, because that node cannot join with them. A voter that is down is omitted, as in any rebuild, and the plan shows it as silent.
So is any other device that is down if all voters have lost their disks too, because nothing then shows the discarded placement.

**Rejected.** Deriving the replacement ring from the disks. It would not help hot partitions, and a holder that is down, out or of another class cannot be on a new list.

**Tests.** `TestRebuildReadsTheRecordsOfADiscardedPlacement`, `TestRebuildCopiesChangesThatTheMostCompleteHolderLacks`, `TestRebuildWaitsForDevicesThatMayHoldADiscardedPlacement`,
`TestRebuildWaitsForASilentHolderOfADiscardedPlacement`, `TestRebuildRevivesNoRecordThatADiscardedCheckpointHasVoided`,
`TestPlacementOfASkippedEpochServesOnlyAfterARebuildOrder` and `TestRebuildIsRefusedWithoutAPossibleHolder`.
