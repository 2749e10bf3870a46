# An undelete at the old site shortened a noncurrent age

**Found by** a model tester.

**Symptom.** After a failover a client of the old site removed a delete marker, and 18 days later one of the new primary overwrote the key. After the failback a rule of 30 noncurrent days removed the first version on day 30, in place of day 48.

**Cause.** The marker left from below the overwrite, so the first version never became current at the new primary, and kept the marker's date.

**Fix.** Such a delete in a failback stores the [bound](undelete-that-arrived-with-overwrite.md) that an arriving version does.

**Cost.** The older versions of that key expire up to one `NoncurrentDays` late.

**Test.** `TestNoncurrentAgeStartsAfterUndeleteAtFormerPrimary`.
