# A spent token added a removed controller again

A model tester found this on the unchanged binary of 98c747e1. A container that repeated its join after `controller remove` added a fifth controller,
which could never start.

## Cause

The token bound a node to the ID of its first join, but not a controller.

## Fix

A repeated join of a controller changes nothing, and is refused unless its address still has the first ID.

## Cost

None.

## Test

`TestRepeatedJoinAddsNoRemovedController`.
