# One failed link between two primaries ended listings

- **Found by** a model tester. With the packets between two nodes dropped, 2 of 16 buckets could not be listed through any gateway, and writes under a quota got 503.
- **Cause.** The first two primaries of a shard suspected each other, so each took over at its next request. The previous release did that too.
  But [the longer handover](listing-handover-after-connection-reset.md) needs 5 s of one ballot to skip a silent primary, and no ballot lasted that long.
- **Fix.** A primary that would depose the same unreachable device twice within a minute asks a third primary to take over. That one collects both handovers, and both refer their callers to it.
- **Second fix.** The tester then cut one primary from both others, and it kept winning ballots with the handoffs. From cluster version 3, another voter
  therefore relays the handover request to a suspected primary. Before that version, such pages still get 503.
- **Cost.** One more request in such an election, and 1 s if the third primary does not answer. Two more requests for each retry of a handover from a dead primary.
- **Rejected.** Measuring the silence across ballots would hide keys, because the unreachable primary keeps acknowledging updates.
- **Test.** `TestListingContinuesWithCutLinkBetweenPrimaries`.
