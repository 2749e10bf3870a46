# Evicting an ended session hid acknowledged keys

- **Found by** a model's reading of the code, and reproduced in a simulation. A listing omitted a key until its Feeder sent it again.
- **Cause.** An ended session has no task, so a node at its limit of sessions or memory evicted it, with the uncommitted updates that the next coordinator had not collected.
- **Fix.** Such a session stays until those updates expire.
- **Cost.** Its memory is held for up to a minute, also above the limit.
- **Test.** `TestEvictionKeepsUpdatesForHandover`.
