# A timed-out purge order undid its later cancellation

A model tester found this on the unchanged binary of 98c747e1. A tunnel stalled `purge order`, which timed out. The operator repeated and cancelled
the order. When the tunnel resumed, the first request committed, and the bucket was purged under `ok`.

## Cause

An administrative change had neither a deadline nor a condition.

## Fix

The leader holds one random ticket, and replaces it with each change that it appends. It answers a change with any other ticket by naming the current
one, and only a client that still waits sends its change again. Creations need none, because they undo nothing.

A deadline was rejected: a command that is interrupted early would stay valid, and it needs a clock that both sides share. A leader of an earlier
release ignores the ticket.

## Cost

One more round trip for each change, and another whenever a concurrent change precedes it.

## Test

`TestDelayedChangeUndoesNoLaterOne`.
