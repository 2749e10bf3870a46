# A bucket was counted twice after its root shard moved

- **Found by** a model's reading of the code.
- **Cause.** The controllers add the counts of all nodes, and derive the breakers' limits from the sum. The old and the new node each noticed the move only
  at their next pass, so for up to 10 minutes the bucket counted twice or not at all.
- **Fix.** A node counts as soon as a ring epoch passes a bucket to or from it.
- **Limit.** The two reports are still separate, and a node that is down reports nothing until it returns or leaves all lists.
- **Test.** `TestMoveOfRootShardMakesBothNodesCount`.
