# A gateway that missed purge cancel answered NoSuchBucket

A model tester cut a gateway off from the controllers between `purge order` and `purge cancel`. It kept answering 404 for acknowledged objects.

**Cause.** A cached purge was taken as final, although nothing waits for its cancellation.

**Fix.** Such a request refreshes the catalog from the controllers, or else from a quorum. If only the quorum answers and the bucket is still purging,
the answer is 503.

**Cost.** A request to a purging bucket calls the controllers, like one to an absent bucket.

**Test.** `TestGateway/stale-purge`.
