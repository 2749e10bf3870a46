# One removal tripped a breaker after an ordinary expiry

- **Found by** a model tester. A rule expired 950 of 10,001 objects on schedule. The purge of one object then tripped the breaker with `combined_limit=905`.
- **Cause.** The combined limit compared the hour's expiry with 10% of the count after that expiry.
- **Fix.** That limit adds the day's expiry back to the count, up to the daily limit that admitted it. Without this bound, an outdated count would allow 11%.
- **Cost.** A breaker stores one more limit, from cluster version 3.
- **Later.** The daily limit had [the same mistake](breaker-window-exceeded.md).
- **Test.** `TestScheduledExpiryDoesNotLowerCombinedLimit`.
