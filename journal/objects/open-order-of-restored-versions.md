# Open: restored versions out of order

**Found by** the model that [fitted the trash to replication](trash-restore-at-two-sites.md), in its simulation. Another model reproduced it.

**Order.** After a failback, a restore of the trash can put a noncurrent version below an older one, so the sites can differ. A DELETE of the versions above then uncovers the wrong one. A restore should return a version to its position.
It needs no clock offset: with an added check of the order, `TestSimulationWithDivergedHistories` showed it in seeds 140 and 154, which have none.
A trash entry keeps its timestamp, and the other site's list cannot say where it belongs among versions that arrive later. The directed test has one such history, with a new link. The others were not diagnosed.

**Test.** `TestRestoreAfterFailbackAndNewLinkKeepsOrder`, expected to fail.
