# A backlog of listings starved large transfers

**Found by** a model tester, on real processes.

**Symptom.** While 300 connections listed through one gateway, a cold PUT of 40 MiB waited for 20 s and got `SlowDown`.
With 75 listing tenants, an idle tenant's PUT did so in one run of two.

**Cause.** The memory pool skipped a waiting reservation that did not fit. Each 14 MiB that a listing freed went to the next listing,
so the PUT's 34 MiB never accumulated. The second release did not count listings toward the pool.

**Fix.** Once the first reservation in order has waited for 1 s, those behind it wait too, but only if it would fit without the grants
of the last second. Strict order was rejected: a reservation that needs the memory of slow transfers would stop every tenant for 20 s.

**Cost.** In an exhausted pool, a small reservation can wait about 1 s longer.

**Tests.** `TestSmallReservationsDoNotStarveALargeOne` and `TestUnsatisfiableReservationDelaysOthersBriefly`.
