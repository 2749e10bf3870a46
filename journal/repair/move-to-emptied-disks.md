# A move to three emptied disks stayed unavailable

This bug is [fixed](../protocol/stuck-control-plane.md), and its test is an assertion.

**Found by** the whole-stack simulation, in one of 50,000 seeds from 2,100,000,000, which a model ran. It was not tried on real processes.

**Symptom.** Two partitions still answered 503 a minute after the faults. Each recovery failed with "no quorum of intact voters". No answer was wrong.

**Steps of seed 2100026458.**

1. The disk of the new device 7 is emptied before it is a voter.
2. The disk of device 6 is emptied.
3. Partition `hot/0` begins to move from `[3 5 6 2 4]` to `[3 5 6 8 7]`.
4. The disk of device 3 is emptied, all nodes lose power twice, and the disk of device 6 is emptied again.

**Likely cause.** A recovery needs an intact quorum of both lists. The current list has one. On the next, device 7 seems to count as lost too,
although the simulation had counted it as recovered. It is not established which of the two is wrong.

**Fix.** None was tried, because there was no time to test a change of the protocol.

**Test.** `TestMoveToEmptiedDisksRecoversAfterPowerLoss`, an expected failure. It first replayed the seed, until an unrelated change of the schedule hid
the symptom. It now scripts the faults, and also shows that `ring abort` makes the partition serve again.
