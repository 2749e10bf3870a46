# A leader that could not write its master key stopped the cluster

A model tester found this on the unchanged binary of 98c747e1. Once that controller led, `status` blamed the two healthy ones, and restarted nodes
answered 503.

## Cause

A key was adopted in memory only after it was written, and the leader reported its own failure as that of each peer.

## Fix

A controller keeps the key in memory even if the write fails. It still does not count towards the majority that a rotation needs.

## Cost

None.

## Test

`TestLeaderUsesAMasterKeyThatOnlyTheOthersHaveStored`.
