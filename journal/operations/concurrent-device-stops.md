# Concurrent `device stop` commands all passed their check

**Found by:** A model tester.

**How it showed.** Three commands at once stopped three of five voters, and GETs got 503.

**Cause.** The command checked the cluster and reserved nothing. A stop could also wait in a paused node for any time after its check.

**Fix.** The command reserves its devices at their node, asks all nodes for their reservations, and then checks new heartbeats. The node refuses a stop whose reservation is over a minute old.
This needs cluster version 3. Cost: one more request to each node, and concurrent commands may refuse each other although one could have run.

**Test.** `TestConcurrentDeviceStopsKeepTheQuorum`, `TestStopReservationExpiresUnlessItsStopHasBegun`.
