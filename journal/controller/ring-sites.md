# Sites: a second level of failure domain

**Problem.** A node had one zone. With racks as zones, twelve racks in three buildings could put 5 fragments, or 3 voters, into one building.
With buildings as zones, two buildings gave no limit at all, although their racks could have had one.

| Option | Result |
|---|---|
| A field `Site` beside `Zone` | New fields in the catalog, three messages, `join`, `node add`, `set-zone` and the console. Rejected without a run. |
| A zone of the form `SITE/RACK` | Chosen. No message changes. The previous release refuses the slash, so only the leader's proposal needs the gate. |
| A zone without a slash is in one unnamed site | While racks are renamed one at a time, the unnamed site would hold most nodes and decide the limits. Rejected. |
| A zone without a slash is a site of one rack | Chosen. The existing solver becomes the level of sites, and `TestResultsMatchRecordedHashes` shows that no existing ring changes. |

**Only upper bounds for racks.** Sites keep a minimum and a maximum in each list, for the copies and for the whole list. The solver
fills a list greedily, and must never reach a state in which no device fits. With minimums at two levels and for two prefixes I had no proof of that.
With only a maximum for each rack it is immediate: the rounded-up shares of a site's racks add up to at least the site's, so a site that may take a position
has a rack for it. Survival depends only on the maximums. 8,000 random pairs of irregular layouts satisfied all limits and converged.

**Witnesses** were already thinned so that no zone is a majority. They now group by site, or by rack if there are fewer than three sites.

**The verdict** of `status` read only the current list of a moving partition, which also needs a quorum of its next list. It now reads both.
The simulation takes that verdict as its oracle: after random faults and changes of zones it cuts the power of a site, and requires what `status` has promised. 600 seeds passed.

**Not done.** A cold write may put two more fragments on handoffs in one site, so the promise covers objects on their primaries. Limiting handoffs to the site
of the primary would refuse cold writes during the loss of a site, which is when they need the handoffs.
