# `locate` reported 503 during a move of the cold partition

A model tester found it on real processes. A readable cold-class object was `unavailable`, with healthy nodes as silent.

**Cause.** Devices refuse a survey under an old placement. Only the epoch of the record's partition was compared afterwards.

**Fix.** The epochs of all surveyed partitions are compared, and a change repeats the inspection.

**Cost.** None.

**Tests.** `TestInspectionNoticesMoveOfColdPartition`.
