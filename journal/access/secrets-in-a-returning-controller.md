# A returning controller kept plaintext secrets in its log

A model tester found this on the unchanged binary of 98c747e1. A controller that was down during `encryption enable` held every secret key in
`raft.log` afterwards.

## Cause

Only applying the rotation scheduled the erasure. That controller received a snapshot instead. A crash between the two erasing snapshots had the same
effect.

## Fix

Loading a snapshot with another master key schedules the erasure too. That includes each start.

## Cost

A controller of an encrypted cluster takes two snapshots after each start.

## Test

`TestControllerThatMissedTheRotationErasesPlaintextSecrets`.
