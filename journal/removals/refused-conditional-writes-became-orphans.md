# With two nodes down, refused writes became orphans and tripped the breaker

**Found by** a model tester, as a regression of [the second primary](../protocol/silent-record-loss-without-other-primaries.md). After an outage of over 10 minutes, the blobs of failed PUTs tripped their tenant's breaker at `orphan-age`.

**Cause.** Their abandonment needed a second primary, and a gateway repeated it for only 10 minutes. Other abandonments no longer need one, but that of a refused conditional write must.

**Fix.** The gateway then keeps such a write in a second list, and attempts it every 30 s until `orphan-age`.

**Rejected.** A longer deadline in the queue itself would fill that, and send thousands of requests a second throughout the outage.

**Cost.** The blobs stay until a second primary returns. Those of over 8,192 writes at one gateway, or of a gateway that restarts, still become orphans.

**Test.** `TestUnconfirmedAbandonmentOutlastsLongAbsenceOfOtherPrimaries`. The tester's reproduction was not repeated.
