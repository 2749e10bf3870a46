# A rebuild order that b0d198e had restored outlasted the upgrade

**Found by** a model, by reading the limits of [the first fix](../controller/restored-rebuild-order.md).

**Symptom.** On real processes, b0d198e restored a backup with open orders. All processes were upgraded, and the voters started with empty disks.
They rebuilt every partition by themselves, and 32 of 32 GETs returned 404.

**Cause.** Only a restore by this release ended open orders.

**Fix.** The leader ends the orders whose epoch is below that of [the unrecorded restore](../controller/restore-below-version-3.md). It does so before it starts a device,
and before each attempt to activate a cluster version. It proposes a primary's report of finished rebuilds, which controllers of b0d198e apply in the same way.
All 32 GETs now get 503 until a new order.

**Failed attempt.** Ending the orders in the activation of cluster version 3 passed its unit test, but real processes still returned 404 for all 32 keys.
The activation waits for the voters, which carry out the order as soon as they start.

**Cost.** A rebuild that such a restore has interrupted must be ordered again.

**Open.** Voters that start while b0d198e leads carry out the order. No fix is possible, because no code of this release need run until then.

**Tests.** `TestRestoredOrderEndsBeforeADeviceStarts`, `TestRestoredOrderEndsWithoutADeviceStart`, and
`TestCancellationsEndOnlyOrdersThatAnEarlierReleaseRestored`, which marks the open case as expected to fail.
