# A lost page of versions could never be removed

**Found by** a model tester, who followed the runbook for a lost quorum.

**Symptom.** After the loss of five disks, the paged versions of a cold key could be neither deleted nor purged. Listings of versions failed, the key refused
PUTs after about 175 more, and the health stayed `critical`.

**Cause.** Every operation on a page read it first.

**Fix.** A spill starts a new page if it cannot read the newest one. `removals drop-lost-pages` removes lost pages of versions, trash or uploads from a record, after a
confirmation. The node reads all copies again, and counts every silent device as a holder unless an administrator has removed it.

**Rejected.** Letting a client's DELETE or a purge drop the page: it describes other versions, which may be intact and locked.

**Cost.** One more step in the runbook, which needs cluster version 3. Until then, listings of that key's versions get 503.

**Tests.** `TestLostPageBlocksNoWriteAndCanBeDropped` and `TestUnreachablePageIsNotDropped`.
