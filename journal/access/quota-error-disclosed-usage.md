# QuotaExceeded disclosed the owner's usage

**Found by** a model tester, by reading. On real processes, a guest with only write access got the bytes, the object count and the limits in the message.

**Cause.** The message was the same for every requester, although those figures need `s3:GetBucketUsage`, and a tenant's need one of its keys.

**Fix.** The message has no figures. That also covers an owner's key that is limited to one bucket.

**Cost.** An owner reads the figures from `?usage`.

**Test.** `TestGateway/quota-message`.
