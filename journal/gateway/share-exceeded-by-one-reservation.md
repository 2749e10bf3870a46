# A tenant exceeded three quarters of a gateway's memory

**Found by** a model tester. On real processes, two uploads of 900 KiB held 88% of a `max_buffered_bytes` of 2 MiB.

**Cause.** `fitsShare` compared the usage before the new reservation with the share. The eighth that unsigned requests leave had the same mistake.

**Fix.** Both limits include the new reservation. The same uploads now hold 44%, and the second one waits.

**Cost.** A transfer whose buffers exceed the share waits until its tenant holds no other memory. With a `max_buffered_bytes` of 16 MiB, a model tester's
PUT of 20 MiB, which reserves 14 MiB, got `SlowDown` after 20 s beside one stalled PUT of 100 KiB. Admitting it would put two reservations above the share of 12 MiB.
No transfer exceeds the share from a `max_buffered_bytes` of 80 MiB.

**Limits.** A tenant's first reservation is exempt, because a transfer above three quarters could otherwise never run.

**Tests.** `TestShareIncludesTheNewReservation` and `TestUnsignedReservationLeavesTheSignedReserve`.
`TestTenantWithLeastUsageIsAdmittedFirst` let one tenant fill the memory. A third tenant now holds half of it.
