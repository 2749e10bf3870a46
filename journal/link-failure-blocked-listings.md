# One failed link between two primaries ended listings

- **Found by** a model tester. With the packets between two nodes dropped, 2 of 16 buckets could not be listed through any gateway, and writes under a quota got 503.
- **Cause.** The first two primaries of a shard suspected each other, so each took over at its next request. The previous release did that too.
  But [the longer handover](listing-handover-after-connection-reset.md) needs 5 s of one ballot to skip a silent primary, and no ballot lasted that long.
- **Fix.** A primary that would depose the same unreachable device twice within a minute asks a third primary to take over. That one collects both handovers, and both refer their callers to it.
- **Cost.** One more request in such an election, and 1 s if the third primary does not answer. The first pages after the failure, and after a hand-back to the first primary, still wait.
- **Rejected.** Measuring the silence across ballots would hide keys, because the unreachable primary keeps acknowledging updates.
- **Test.** `TestListingContinuesWithCutLinkBetweenPrimaries`.
