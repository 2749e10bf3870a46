# A declared loss is a start on an empty disk that no process receives

**Problem.** Without a quorum that is known to be current, a recovery waits for every absent voter. An operator must be able to end that
wait. Afterwards the disk must never vote as intact: not at its next start, not after a restore, and not if its process still runs behind a network cut.

| Option | Result |
|---|---|
| Reuse `IsOut` or `IsRemoved` | `IsOut` is a timer, so a long network cut would lose writes. A removed device still votes while it drains. |
| A flag alone, which each vote, receipt and inventory checks | Needs a new check wherever an incarnation is checked today, and another for senders with an older catalog. |
| **The flag, and a new incarnation with a loss** | Chosen. `CheckIncarnation` fences the process, `CheckKnowsIncarnations` refuses senders that lack the declaration, and its receipts and surveys are void. The request path gains no check. |

The flag tells a recovery not to wait, keeps the device offline against a tick that was planned earlier, and keeps the next start from counting
as the return of a replaced disk. A restore keeps a declaration of any side of a fork, and raises it above the incarnations that the other sides issued.

**Who checks the quorum.** The catalog shows which voters are up, but not which have been refilled since a loss. So the state machine checks
the first, and the command asks the voters for the second. That answer can be outdated at the commit.

| Precondition of the commit | Result |
|---|---|
| None | A voter starts empty after the check, and the declaration removes the last intact quorum. |
| An equal catalog revision | Ring moves and new buckets would fail the command. |
| **An equal sum of all `LostIncarnation`** | Chosen. Only a loss or another declaration fails it. |

The other voters must be up, and not merely undeclared. With three of five down, declaring one serves no request, and gives up a disk that could restore the quorum.

**A device that answers.** A node that is cut off only from the controllers is marked down. The command therefore calls each device itself, and again after a prompt.

**The alert** is an upper bound from the heartbeats, which count recoveries by node. An exact count would need a new field and state on each
node. `status` asks the voters of the partitions within that bound.

**Verdicts.** `node can-stop` already refuses while any device of an affected partition is recovering, so the voters that remain are active and need no wait.
The drain verdicts already wait while a device with partitions is down. Neither changed.
