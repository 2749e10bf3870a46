# aws s3 sync --exact-timestamps downloaded everything in every run

A model tester counted 10 downloads in each of three runs.

**Cause.** The CLI gives a file whole seconds, and listings had milliseconds.

**Failed attempt.** ListObjects returned whole seconds, like HEAD. A second model tester then showed that `s5cmd sync`, `mc mirror` and `aws s3 sync`
kept stale bytes for good after an overwrite of the same size within one second: 13 of 15 runs, against 0 of 15. That is worse than a repeated download, so it was undone.

**Test.** `TestGateway/listed-time`, which is expected to fail.
