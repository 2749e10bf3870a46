# Open: one slow transfer delays all changes of a link

**Found by** a model, by reading. The simulation reproduces it. Nothing is lost, and the lag and `target_behind` show it.

**Cause.** The queue delivers one window at a time, and a window ends with its slowest transfer.

**Not attempted.** Two designs were considered. Deferring a slow key makes the second queue start its transfer again, unless both queues share a registry of transfers in progress.
Deferring versions by size needs no registry. With either, a failback would take a long transfer for a refused change after 20 s, and `--accept-differences` would end it. So the status of a queue must first tell the two apart.

**Test.** `TestSlowTransferDelaysOtherKeys`, expected to fail.
