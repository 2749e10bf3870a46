# Open: the losses below cluster version 4

**Found by** the simulation and a model tester: [a recent disk image](recent-disk-image.md) can lose writes, and reinstating one can [outlive a revocation](trusted-quorum.md).
A model tried again to fix both while version 3 is active.

**Attempt.** A recovery applied the rule of version 4 at version 3 too: voters that may be images wait for the absent ones. 25 of the register's 26 tests of version 3 then failed,
among them those that need a partition to serve after crashes with one voter absent. The change was dropped.

**Why version 3 permits no fix.**

1. Version 3 stays active only while some process runs the third release, or is absent. The image and both handoffs may all run that release, and then recover the partition without any new code.
2. Where new code does run, the disks after an image equal those after a power loss and the loss of two nodes. The first must wait, and the second must serve, so an operator has to say which it is.
   That statement is a transition of the catalog, `device declare-lost`, which the third release's controllers and nodes do not know. Without it, the second case would answer 503 for as long as version 3 is active.
3. A revocation at version 3 returns without a barrier, because that release's nodes have no such call. [A write in progress](write-in-progress-outlives-revocation.md) then cannot be told from an acknowledged one.

A listing shard's move at version 3 has the same obstacle: its [flush](../listing/flush-before-shard-move.md) is a call that the third release lacks.

A model then went through each expected failure. In each, the acknowledged write's intact holders are absent, so they send no message whatever release they run.
The voters that answer may all be of the third release, which then decides alone. This is reasoning, and no further attempt was run.

| Expected failure | Why a returning holder cannot repair it |
|---|---|
| A read returns the image's value | The answer has left before any holder returns |
| A write builds on the older value | Both writes were acknowledged, and the second has a condition that the first makes false. No order keeps both |
| A restricting change has followed | The disks equal those after an unacknowledged write, which must not take effect after a revocation. `TestWriteIsNotReinstatedAfterARestrictingChange` has that history |
| The holders have left the list | A coordinator of the third release asks only the devices of its list, and the move has ended with their copies as surplus |
| A checkpoint has voided it (two tests) | A record below a checkpoint that the primaries lack also results from a DELETE whose tombstone was reclaimed. Reinstating it would revive that object |
| Its blob was collected | No device has the bytes |

The seven expected failures in `reinstatement_version3_test.go` stay. Completing the upgrade ends all of these.
