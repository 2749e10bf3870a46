# A restored catalog hid the copies on drained devices

**Found by** a model tester, on real processes. Five of ten nodes had weight 0 in a backup, and later received all partitions. After a forced restore and
its rebuild, 48 of 48 GETs answered 503 for good, `verify` counted 48 lost objects, and `status` advised to delete them. All disks were intact and running.

**Cause.** A restore keeps `Device.IsDrained`, which describes the time of the backup. The rebuild read the records of such devices, but `blob.Client.Survey` skipped their copies.
The same survey decides whether a page of versions or the blob of an uncheckpointed proposal is lost, and so whether it may be dropped.

**Fix.** `Map.MayHoldNeededCopies` trusts the flag only if the cluster was never restored, or the device is removed and down. The survey, `can-stop` and the silent nodes
of `verify` and `locate` use it. A rebuild of a discarded placement also omitted a device of weight 0 that was down. It now waits for each device that is not removed or declared lost.

**Other uses of the flag.** A surplus removal needs verified copies on the list, so a hidden copy permitted none. "Safe to switch off" needs full redundancy of all partitions.
The barrier and the test for an empty bucket concern only listed devices. `verify` counts devices only for its default rate.

**Cost.** In a cluster that was ever restored, a node of weight 0 that is switched off makes `verify` call a lost object unavailable, and delays such a rebuild, until `node remove`.

**Rejected.** Clearing the flag in the restore, which would change a transition of the controllers.

**Tests.** `TestSurveyAfterARestoreFindsLastCopyOnDrainedDevice`, `TestRebuildWaitsForHoldersThatWereDrainedInTheBackup` and
`TestDrainedHolderCanStopAfterARestoreOnlyOnceItsPartitionIsConfirmed`.
