# A device that failed to load ended its node

**Found by** a model, as a lead. With 8 overwritten bytes in an index table of one of its two devices, a real node exited with `load replicas: device=1: device is offline`.

**Cause.** `NewServices` reads the replicas, repair progress and removal log of all devices, and the node exited on its first error. A damaged index block would repeat that at every start.

**Fix.** The node closes the failed device and loads the others again. It exits only if none remains.

**Rerun.** The node became ready, and `status` named the offline device.

**Cost.** The healthy devices are read again for each one that fails.

**Test.** `TestDiskThatFailsToLoadIsOmitted` fails the disk at each iterator of the load.
