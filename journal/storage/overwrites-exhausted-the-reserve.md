# Overwrites exhausted the reserve of a shard's full disks

- **Found by** a model tester. With only a shard's primaries full, about 15,000 overwrites of 1,000-byte names used up reserves of 31 MiB. Listings and 144 of 1,200 deletes then got 503.
- **Cause.** Nodes refused only the new keys of a full shard, which logged overwrites in the reserve without a bound.
- **Fix.** They also refuse overwrites, new uploads and edits of tags or ACLs. The tester's script then had 536 overwrites accepted, kept 25 MiB of the reserve, and deleted 1,200 of 1,200 keys.
- **Cost.** Those writes get `SlowDown` even if their own partition has space, or the new object is empty.
- **Limit.** Edits of a retention or a legal hold stay allowed, because deletes may depend on them. So do the parts of open uploads. That was [fixed later](parts-exhaust-reserve.md).
- **Test.** `TestFullShardAcceptsOnlyDeletes`. It replaces `TestFullShardRefusesOnlyNewKeys`, which required the overwrite to succeed.
