# Two primaries without a link still depose each other

**Found by:** a model tester.

**How it showed.** With one node dead and a link between two others cut, 12 to 16 listings got 503 after 15 s. With two cut links, writes under a quota did too.
The second release answered with stale pages there.

**Cause.** Contention ends only if a third primary can take over. Few ballots then last until a listing session has loaded.

**Fix.** None was tried. The tester suggests delaying a repeated deposition of one device by about 1 s.

**Test.** `TestCutLinkBetweenTheLastTwoPrimaries`, which is expected to fail. It counts ballots, not failed requests.
