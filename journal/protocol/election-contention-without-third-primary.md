# Two primaries without a link deposed each other

**Found by:** a model tester.

**How it showed.** With one node dead and a link between two others cut, 12 to 16 listings got 503 after 15 s. With two cut links, writes under a quota did too.
The second release answered with stale pages there.

**Cause.** Contention ends only if a third primary can take over. Few ballots then last until a listing session has loaded.

**Fix.** From its third deposition in a row with gaps under 5 s, a primary waits 1.25 s before it takes over or delegates. A coordinator that is marked down is deposed at once.

**Failed attempt.** Waiting only after a failed delegation starved a primary that was cut from both others, because those delegated to each other at once.

**Result.** On 5 real nodes with two cut links, 2 of 42,566 listings failed before, and none of 64,462 after. With a dead node, neither build failed there; the simulation did before the fix.

**Cost.** During such contention the slowest PUT took 2.7 s instead of 1.1 s, and the same clients completed a quarter fewer requests.

A dead third primary that is not marked down needed [another fix](contention-with-silent-primary.md).

**Tests.** `TestContendingPrimariesServeTheirRequests` and `TestCutLinkBetweenTheLastTwoPrimaries`.
