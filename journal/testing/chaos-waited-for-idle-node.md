# The chaos scenario waited for a node without changes

**Found by** a model's run of `scenario chaos --nodes 20 --seed 1316105923`.

**Symptom.** The procedure `restore_trash` waited 160 s for checkpoints, and failed.

**Cause.** The test was wrong. It needs a checkpoint of its own earlier writes, but polled for a moment at which a node had no change at all, while clients kept writing.
That node coordinated two busy partitions. Each had just been written, and had under 128 changes since its last checkpoint.

**Fix.** In that procedure a partition also passes once all its primaries have a checkpoint above the latest change of the first poll. The other waits are unchanged.
With the same seed, the wait then took under 4 s.
