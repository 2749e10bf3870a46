# Processes serve only from cluster version 3

**Problem.** Four known issues existed only at cluster version 2, or in data that it had left. About 40 branches kept nodes, gateways and daemons
compatible with the second release.

| Option | Result |
|---|---|
| Exit below version 3 | Rejected. The activation needs the connection of every node, so a restart of an old cluster would never finish. |
| Activate version 3 without the absent nodes | Rejected. A node of the second release that is only cut off from the controllers would still vote. |
| Connect and wait | Chosen. The cost is that a dead node must be revoked before an old cluster serves again. |

Deleting the branches closes none of the issues for stored data. Each needed its own rule.

| Stored data | Rule |
|---|---|
| A rebuild order that the second release restored | No device starts before the activation, which ends the order. |
| Restores that recorded no skipped epochs | No ring changes before the activation. Afterwards a restored placement moves only once a quorum has reported no discarded ballot. |
| A proposal without a retained predecessor | It is completed only after a rebuild order. Until then its key answers 503. |
| An upload without its headers | A `Deny` needs one possible header, and an `Allow` all of them. |

**Rejected.** Widening the recorded range to cover several restores: it would include valid epochs between them, so an old promise would block a healthy partition.

**Wrong guesses.** We expected only uploads of the second release to lack headers. The third release also omitted its marker from an upload without headers, tags
or lock, so those count as unknown too. And administrators first counted for the activation of version 3. On real processes, one connected
administrator of the second release then kept all five nodes from serving, until the test gave up after 180 s.

**Cost.** In 6 of the 32 seeds of `TestUndecidedKeySimulation`, which erases predecessors and then destroys disks, a key now needs the rebuild order.
`TestSimulation` and `TestOperator`, which retain them, need none.

**Limit.** What the second release has already done, such as a move of a discarded placement, [cannot be detected](../controller/restore-below-version-3.md).
