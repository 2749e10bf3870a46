# No fix: a slow download with a large receive buffer is cut off

**Found by** a model's reading of the code.

**Symptom.** A client that reads more than 8 KiB in 30 s is disconnected if its kernel acknowledges nothing for 16 minutes.

**Cause.** A kernel reopens a full receive window only in large steps. On Linux loopback with a buffer of 8 MiB, the sender's acknowledged bytes and window
stayed unchanged until the client had read 512 KiB, and again until 1,216 KiB. At the minimum rate those steps take 32 and 44 minutes.

**Why it stays.** Meanwhile the gateway sees exactly what it sees of a client that has stopped reading, which it must disconnect within 17 minutes.
A longer credit would only break that limit instead. Pacing every download so that no buffer fills was not built.

**Test.** `TestSlowDownloadInLargeSteps` asserts the limit.
