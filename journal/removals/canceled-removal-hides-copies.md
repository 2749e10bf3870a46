# A canceled removal hid the last copies of objects

**Found by:** a model tester.

**How it showed.** Six nodes died during their removal, and their partitions moved without them. The operator canceled the removal and started them
on intact disks. 54 of 600 cold objects stayed "lost", and `status` advised deleting them.

**Cause.** For an unreadable blob, a survey asked only the listed devices, those of the upload and the draining ones. The cancellation ended the drain.

**Fix.** A survey asks every reachable device about an unreadable blob. The operator's commands also count each unreachable one as a holder. Cost: one request to each device for each batch that holds such a blob.

**Failed attempt.** The first fix asked only reachable devices, and only about blobs that were otherwise lost. A second model tester showed that one unrelated
silent node then hid the copies, and that `drop-lost-pages` dropped pages whose holders were merely down.

**Test.** `TestSurveyFindsLastCopyOnDeviceWhoseDrainWasCanceled`.
