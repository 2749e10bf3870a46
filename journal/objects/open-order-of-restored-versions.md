# Open: restored versions out of order, and doubled IDs

**Found by** the model that [fitted the trash to replication](trash-restore-at-two-sites.md), in its simulation. Another model reproduced both.

**Order.** After a failback, a restore of the trash can put a noncurrent version below an older one, so the sites can differ. A DELETE of the versions above then uncovers the wrong one. A restore should return a version to its position.
It needs no clock offset: with an added check of the order, `TestSimulationWithDivergedHistories` showed it in seeds 140 and 154, which have none.
A trash entry keeps its timestamp, and the other site's list cannot say where it belongs among versions that arrive later. The directed test has one such history, with a new link. The others were not diagnosed.

**Doubled IDs.** The fourth release could store one version twice. No restore does so now, but nothing repairs such a record. A DELETE by ID succeeds and removes one copy, so the version stays readable. Breaks P2.
The test constructs that record, and does not run the release.

**Not attempted.** A DELETE could remove every descriptor with its ID.

**Tests.** `TestRestoreAfterFailbackAndNewLinkKeepsOrder` and `TestDeleteRemovesDoubledVersion`, expected to fail.
