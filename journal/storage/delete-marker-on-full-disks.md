# A delete marker was refused on full disks

**Found by** a model's reading of the code. A DELETE in a versioned bucket got `SlowDown` on full devices, although deletes are promised to work there.

**Cause.** A marker enlarges the record and frees nothing at once, so it could not use the reserve. But it is the step after which a lifecycle rule frees the version.

**Fix.** A marker that hides a version uses the reserve. Other markers are still refused, because a client could add them without bound.

**Cost.** At most one marker for each stored object is taken from the reserve.

**Since [fixed](trash-pages-on-full-disks.md).** A page of the trash was an ordinary blob, so on full devices the expiry of one key stopped at 16 KiB of trash until `trash-retention` had emptied it.

**Failed attempt.** A model kept trash pages small enough to be inline, and let them use the reserve. All 199 expiries of a hot key then passed, but
the key grew by up to 140 KB instead of 17 KB, because a page of versions is freed only once it is empty. Cold pages are not inline, and were still refused.
About 240 partly expired keys would take a reserve of 32 MiB, and expiry frees nothing for `trash-retention`. That would stop the deletes of clients,
which do free space and are promised to work.

**Test.** `TestDeleteMarkerHidesVersionOnFullDevices`.
