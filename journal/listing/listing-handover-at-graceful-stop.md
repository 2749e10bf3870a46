# A graceful stop could lose uncommitted listing updates

- **Found by** a model's reading of the code. It was not seen on real processes.
- **Cause.** A node without a shutdown delay could exit before the next session of its shards asked for their acknowledged updates.
- **Fix.** `listing.Server.Drain` refuses further updates, and commits the acknowledged ones and the hinted records, before the node resigns.
- **Cost.** Writes to the shards of a stopping node wait 1 s if a shard holds hints, and at most 2 s.
- **Test.** `TestDrainedServerNeedsNoHandover`.
