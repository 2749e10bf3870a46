# Losers of racing conditional writes got 503 instead of 412

**Found by** a model tester. It needed a policy that depends on tags, and a winner with other tags. Under such a policy, a conditional DELETE of a delete marker also got 404 instead of 412.

**Cause.** The coordinator refuses to compare a version that the requester may not be allowed to read, and the gateway returned that refusal. It also treated a delete marker as an absent key.

**Fix.** The gateway then evaluates `If-Match` in a read with the requester's permissions. From cluster version 3, the coordinator decides a DELETE of a delete marker.

**Cost.** One more read for each loser. A write whose `If-Match` still holds, or that has only other conditions, still gets 503.

**Tests.** `TestGateway/replaced-comparison`.
