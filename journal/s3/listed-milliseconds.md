# aws s3 sync --exact-timestamps downloaded everything in every run

A model tester counted 10 downloads in each of three runs.

**Cause.** The CLI gives a file whole seconds, and listings had milliseconds.

**Failed attempt.** ListObjects returned whole seconds, like HEAD. A second model tester then showed that `s5cmd sync`, `mc mirror` and `aws s3 sync`
kept stale bytes for good after an overwrite of the same size within one second: 13 of 15 runs, against 0 of 15. That is worse than a repeated download, so it was undone.

**Rejected by reading the CLI.** It compares the listed time with a file time that it has truncated, so the flag needs whole seconds. A sync between buckets needs to order
an overwrite and a copy within one second, and sends the same request.

- Truncating only the times of older objects loses that order for every later sync.
- Delaying an overwrite until the next second does not order it after a copy in another bucket.
- Truncating only the first version of a key still downloads overwritten keys, and misses a key that is deleted and written again.

**Test.** `TestGateway/listed-time`.
