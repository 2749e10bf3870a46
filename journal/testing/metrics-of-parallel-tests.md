# A test gathered the metrics of other tests

**Found by:** one run of `.ci/run`.

**How it showed.** `TestFollowersReceiveTheCatalog` failed because the metrics of one controller were collected twice.

**Cause.** By reading: the registry is shared by the process, and a parallel test restarted a controller during the collection.

**Fix.** The test runs alone. Its assertions are unchanged.

## The same cause in a controller

**Found by** a second model, by reading: `sync.Map.Range` is no snapshot, so a scrape that spans a controller's restart after a quarantine could get status 500.

**Fix.** A scrape copies the list of sources first.

**Test.** `TestScrapeOmitsReplacementOfCollectedSource` got 500 without the fix. It was not reproduced on a real controller.
