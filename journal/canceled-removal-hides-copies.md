# A canceled removal hid the last copies of objects

**Found by:** a model tester.

**How it showed.** Six nodes died during their removal, and their partitions moved without them. The operator canceled the removal and started them
on intact disks. 54 of 600 cold objects stayed "lost", and `status` advised deleting them.

**Cause.** For an unreadable blob, a survey asked only the listed devices, those of the upload and the draining ones. The cancellation ended the drain.

**Fix.** Before a survey calls a blob lost, it asks every reachable device. Cost: one request to each device for each batch that holds such a blob.

**Test.** `TestSurveyFindsLastCopyOnDeviceWhoseDrainWasCanceled`.
