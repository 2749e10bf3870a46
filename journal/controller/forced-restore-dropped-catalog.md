# A forced restore discarded the newest catalog

**Found.** A model tester killed the node that was uploading its catalog during `controller restore --force`, and separately repeated
an interrupted restore. Both restored the backup alone: newer buckets vanished, and a revoked key worked.

**Cause.** `--force` also ignored the error "has not uploaded". The wait ended before a second node could take over the upload. A
repeated command reset the collected catalogs under the first request, which then committed. Each node overwrote its copy.

**Fix.** No restore proceeds while an offered catalog is missing. The check and the selection share one critical section, the wait
covers a second uploader, and a new backup upload ends earlier requests. A node keeps a hard link to a catalog that its successor
cannot be shown to contain.

**Cost.** If the only holder of a revision dies after offering it, the controllers need a restart before a forced restore. Each restore
leaves one old catalog file on each node.

**Rejected.** Letting offers expire: a paused or slow uploader is silent too.

**Tests.** `TestForcedRestoreNeedsEveryOfferedCatalog`, `TestNodeKeepsCatalogThatRestoreOmitted`.
