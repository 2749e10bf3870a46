# A bandwidth limit failed uploads after their whole body

**Found by** a model tester. Under a limit of 1 MB/s, half of 56 uploads got `SlowDown` after a minute.

**Cause.** The body had arrived in the socket at once. The gateway read it at the pace of the limit, and counted that time as 25 s of the client's silence.

**Fix.** Silence counts from the end of the last wait for the limit. A pause of the process still expires the request, and the order of arrival still counts the wait.
In the rerun none of 112 uploads failed. **Cost:** none.

**Test.** `TestWaitsOfRequests/paced-upload`.
