# One skipped key let the failed write of another take effect

**Found by** a model, by reading, and shown in the simulation. It was never released.

**Symptom.** A write failed, a restricting change returned, and a read returned the older version. After a power loss, the write took effect.

**Cause.** A settlement that skipped one key marked its ranges as unproven for all keys, although it had resolved the others. Crashed voters cannot drop a proposal without that proof.

**Fix.** A range stores the hashes of the skipped keys, and is proven for every other key. Overlapping ranges merge to the union. A collision only withholds a proof.

**Rejected.** The skipped keys that the voters report are no substitute, because later settlements and activations copy a range without them.

**Cost.** Up to 9 bytes for each skipped key in each of at most 64 ranges. Ranges that were stored without hashes stay unproven for all keys.

**Tests.** `TestObsoleteWriteIsNotCompletedAfterPowerLoss`, `TestMergedRangeIsUnprovenForEverySkippedKey`.
