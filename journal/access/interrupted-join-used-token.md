# An interrupted join used up its token

**Found.** A model tester interrupted the joins of a gateway, an administrator and an `--existing` node. Each repetition was refused with `max_uses=1`.

**Cause.** Only new nodes and controllers were recognized by their [`join-id`](token-reused-by-hosts.md). A gateway or an administrator got a random identity
from each join, so a free repetition would have given one token many identities.

**Fix.** Every role presents its `join-id`. The token remembers the identity of each holder, and a repetition receives that one, unless it has been revoked.

**Cost.** Two joins with one token into one directory now give one identity. Each join of a gateway or an administrator makes one more request to the leader.

**Tests.** `TestOnlyTheSameHostRepeatsAJoin`, `TestRepeatedJoinCreatesNoIdentity`.
