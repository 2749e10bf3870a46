# An import never ended under the source's rate limit

A model tester found this on the unchanged binary of 98c747e1. At 100 requests per second, an import of 3,000 keys stayed at 2,048.

## Cause

One throttled key failed its batch, which restarted from its first key and asked again for each version that had arrived.

## Fix

The SDK repeats a request that gets 429 or 503 up to five times, with jitter. So a throttled request only waits, and a version of many requests does
not start again.

## Cost

A source that answers 503 for good is reported up to 5 s later for each request.

## Test

`TestThrottledRequestIsRepeated`.
