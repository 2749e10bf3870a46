# A leader at its previous address counted as working

A model found this in a test run. `TestControllerAtItsPreviousAddressDoesNotWork` failed once under load: with one controller moved to a wrong
address, the move of a second was accepted.

## Cause

The check of a move or removal dials every other controller at its listed address, but always counted the leader. A moved controller can win an
election, and then leads until its transfer of the leadership. A second move in that time could leave one reachable controller of three. The failed
run kept no log, so that it took this path is inferred.

## Fix

The leader dials its own listed address too.

## Cost

None.

## Test

`TestLeaderAtItsPreviousAddressDoesNotWork` makes the moved controller the leader, and fails without the fix.
