# A test gathered the metrics of other tests

**Found by:** one run of `.ci/run`.

**How it showed.** `TestFollowersReceiveTheCatalog` failed because the metrics of one controller were collected twice.

**Cause.** By reading: the registry is shared by the process, and a parallel test restarted a controller during the collection.

**Fix.** The test runs alone. Its assertions are unchanged.

**Lead.** A second model noted that `sync.Map.Range` is no snapshot. So one scrape that spans a controller's restart after a quarantine could get status 500. That was not reproduced.
