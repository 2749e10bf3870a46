# Status claimed a site that recent cold objects needed

**Found by** a model tester. One node of three sites paused for 3 s while clients stored cold objects. `status` then said "data is safe" and "any one site", and the loss of another site destroyed those objects.

**Cause.** A cold PUT succeeds with 10 fragments, and [the verdict](zone-verdict.md) counted only the positions of the lists. No event made those partitions unconfirmed.

**Fix.** Before it names a zone or site, `status` asks each node for its partitions with changes above the checkpoint. For those whose receipts do not show every copy, it locates the copies,
as `node can-stop` does, and removes each zone and site in turn. Unless every object stays readable, the first line and the row `Layout` claim only two nodes.
A count in the heartbeats was rejected: it is a second old, and cannot tell a late receipt from a missing fragment.

**Cost.** With several zones, one request to each node, and up to 3 s. The claim is absent below cluster version 5, and probably most of the time under a heavy load of cold writes.
The health stays `ok`, because every procedure waits for that, and the promise of two nodes holds.

**Tests.** `TestStatusClaimsNoSiteThatARecentObjectNeeds`. `TestBothPoliciesStayWritableWithoutASite` now waits for the claim, and the console's browser test, which runs under load, accepts either first line.
