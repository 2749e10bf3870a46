# Skipped keys could exceed the size of a reply

**Found by** a model, by reading. It was not run on real processes: it takes about 15,000 undecided writes with names of 1 KiB in one partition.

**Symptom.** In a simulation with frames of 4 MiB instead of 32, three voters crashed with 1,600 such writes, and the other two were down.
Those two did not recover when they returned, and checkpoints failed.

**Cause.** An activation and a settlement each fit in a frame, and each stored all keys. A list of changes reports both sets, and no longer fit.
Only a checkpoint removes skipped keys, and it needs that list.

**Fix.** A replica refuses further skipped keys if its state, which includes their hashes in the obsolete ranges, would exceed half a frame.
The same run then recovered within 0.3 s of the return. Adding keys also took quadratic time under the replica's mutex, and now takes linear time.

**Cost.** From about 6,000 such keys, the whole partition answers 503 until the silent voters return.

**Limit.** A coordinator examines 8 to 32 keys at a time, and waits about 3 s for holders that hang. So before the partition served its other keys,
the simulation took 6 s with 8 undecided keys, 3 minutes with 256, and 13 minutes with 4,096. In those runs no holder of the blobs answered.

**Test.** `TestSkippedKeysFitInOneReply`, at the real frame size.
