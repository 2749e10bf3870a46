# A connection reset hid acknowledged keys from listings

- **Found by** a model tester: 27 of 75 listings omitted keys after the connections of a running node were reset.
- **Cause.** A shard acknowledges from memory. Its next session skipped the handover of a primary at the first refused call, which the transport also
  reports while it dials again, and after about 125 ms of suspicion.
- **Fix.** A primary is skipped only if it is marked down or has been silent for 5 s.
- **Cost.** After a primary fails, the first page of a new session waits up to 5 s. GET and PUT do not, since [a later fix](usage-count-waited-for-handover.md) also under a quota.
  Two tests required faster pages after a pause,
  which no longer can hold: `TestListingFailsOverFromPausedCoordinatorBeforeTimeout` and `TestFaultOfOneNodeCausesNoLastingWait` now apply their limits for LIST after those 5 s.
- **Rejected.** Acknowledging only durable updates needs no handover, but adds a quorum write to every PUT.
- **Test.** `TestHandoverWaitsForBrieflyUnreachableCoordinator`.
