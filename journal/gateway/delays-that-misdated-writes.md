# A delay of the gateway could misdate a write

**Found by** a model that injected goroutine delays into the [tests](../testing/amplified-races.md).

**How it showed.** In `TestDelayedRequests/late-ffmpeg-upload`, an upload that had arrived before an acknowledged DELETE revived its key.

**Cause.** The [order of arrival](../../docs/http.md#order-of-arrival) needs the earlier write dated no later, and the later one no earlier, than it arrived.
A delay in any of three windows of some microseconds shifted a date by its whole duration.

| Window | Effect | Fix |
|---|---|---|
| Between the end of a request and the wait for the next | The next write was dated at the end of the previous request | That time counts as part of the wait, so the kernel dates the write |
| Between `time.Now` and `TCP_INFO` | The receipt was dated too early | `compareClocks` repeats a comparison that took over 1 ms, up to three times |
| Between the two clocks of `measureSuspensions` | A negative suspension made a write look newer | The same |

The first fix omits `ffmpeg -http_persistent 1`, whose latest receipt can be that of a later request.

**Tests.** `TestDelayBetweenRequestsDoesNotAgeTheNextOne`, `TestDelayedQueryDoesNotChangeReceiptTime`, `TestDelayBetweenClockReadingsIsNoSuspension`.
With injected delays of up to 200 ms, the key returned in 1 of 24 runs before, in 1 of 24 with the first two fixes, and in 0 of 70 with all three.
It was not shown on unchanged processes, where a signal would have to hit one of the windows.

**Cost.** Two more clock readings for each comparison, of which a write has about five. That was not measured.
