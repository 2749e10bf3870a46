# Concurrent changes of a quota or target undid each other

A model tester found this on the unchanged binary of 98c747e1. Of two `quota set` or `target set` commands for different fields, one was lost in about
9 of 10 rounds, and both exited with 0.

## Cause

The client read the entry, merged its flags, and sent the whole entry without a condition.

## Fix

From cluster version 5, the change names the value that it replaces. The state machine refuses it if that is no longer current, and the client reads
and edits again. A condition on the catalog revision was rejected: unrelated changes advance it all the time.

## Cost

A command that loses the race takes another round.

## Test

`TestBinary/concurrent_changes`.
