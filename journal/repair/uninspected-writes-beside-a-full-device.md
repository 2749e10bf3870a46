# `uninspected_writes` lasted for minutes beside a full device

- **Found by** a model tester, as a lead. On 6 nodes, the finding lasted for all 80 s in which 7 moves waited for a full device.
- **Cause.** Only a checkpoint ends it, and a moving partition takes none. The finding is therefore true. `status` was `ok` 11 s after space was freed.
- **Change.** Its action said to wait a few seconds, and now also names the moves.
