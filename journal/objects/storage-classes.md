# Cold versions in a hot bucket

**Problem.** An archive ingests to three replicas and wants 8+4 a month later. A copy to a cold bucket changes the key, the ETag and the date.

| Option | Result |
|---|---|
| One longer device list for both policies | Moves every hot partition, and couples flash to hard disks. Rejected without a run. |
| Move the record to the cold ring | Needs a transaction over two partitions, and the versions of one key differ in class. Rejected without a run. |
| Fragments without a record in the cold ring | Surveys start from records, so nothing would repair them. Rejected without a run. |
| An anchor record for each cold blob | Chosen (`efca104e`). Repair, moves and the evidence for removals stay within one partition. |

## A lost anchor

The first version protected only the garbage collection against a reference without an anchor. A test that released the anchors of 266 blobs and then moved
their partition found none of their fragments on the new primary, and a corrupt fragment counted as `complete`. Two rebuilds lead there: that of the cold partition loses
the anchor, and that of the hot one loses the delete after which the anchor was released.

| Option | Result |
|---|---|
| One pass after each rebuild writes the anchors again | Misses a transition that stored its anchor before the rebuild and commits after the pass. Rejected without a run. |
| The sweep of the holders writes them again | A move or drain can end first, the runbook pauses the sweep, and a late write revives the anchor of a deleted object, which then counts as lost. Rejected without a run. |
| Each hot survey reads the anchors of its references | Every cluster pays one read for each cold blob. Rejected without a run. |
| A cold scan also lists the keys that own fragments, and asks the object about those without an anchor | Chosen (`8ef42796`). It needs no write, trigger or state. Only a cluster that has had a rebuild pays for the listing. |

A blob that has lost its anchor and all its fragments is in no count of `status`. `verify` starts from the object, and names it.

## A fenced anchor

An absent key has the fence of its partition's latest reclaimed tombstone, and every anchor key is new. A buffered upload takes its start version from a cached sample, which can be
below that fence. The object's commit was repeated after a fence, and the anchor's was not: seeds 109, 141 and 250 of `TestStorageClassSimulation` got 503 on a healthy cluster.
With one rule for both commits, seeds 0 to 2,999 pass.
