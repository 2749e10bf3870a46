# aws s3 sync --exact-timestamps downloaded everything in every run

A model tester counted 10 downloads in each of three runs.

**Cause.** The CLI gives a file whole seconds, and listings had milliseconds.

**Fix.** ListObjects returns whole seconds, like HEAD.

**Cost.** A file that is uploaded within the second of its modification looks newer than its object, so a later `sync` uploads it once more. The
client tests therefore date their input files 2 s back.

**Test.** `TestGateway/listed-time`.
