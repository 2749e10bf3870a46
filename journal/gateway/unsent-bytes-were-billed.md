# Bytes that were never sent were billed

**Found by** a model tester. Downloads that ffmpeg or boto3 ended early were billed at 6 to 9 times the bytes on the wire.

**Cause.** The meter counted what the socket had accepted, of which megabytes can be unsent at a reset.

**Fix.** The meter leaves out what the kernel has not transmitted, and adds it as it leaves, until the connection closes. The rerun billed 0.96 and 0.99 of the bytes on the wire.
Logs and metrics still have the bytes that the socket accepted.

**Rejected.** Waiting for the transmission before the next request, which would delay it.

**Cost.** One system call for each response with a body. The last, failed write of up to 1 MiB is not billed.

**Test.** `TestOnlyTransmittedBytesAreReported`.
