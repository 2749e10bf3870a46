# A pause directly after a response made a late PUT look new

**Found by** a model tester as a lead. Another model tester and a model developer reproduced it independently.

**Symptom.** A gateway got SIGSTOP directly after a response on a TLS connection. The client sent a PUT of 4 MiB on it, and 2 s later another client overwrote the key at another gateway.
After SIGCONT the old PUT replaced the newer object in 9 of 10 runs, with an MTU of 1,500. With the signal 50 ms later, all 10 got 503.

**Cause.** The gateway took the end of the previous request as the earliest arrival of the next one, and read that time after the pause. The kernel's time of receipt normally corrects that.
But TLS reads enough for the first record to open the receive window, so that time had been renewed when the head was complete.

**Fix.** The earliest arrival is the start of the previous request, so the sample before the first read decides. That sample now counts only if the socket has input.
Otherwise a request that arrived between the sample and the read would get the date of the previous one. All 10 runs now get 503.

**Cost.** One or two more system calls for a request that follows the start of the previous one by 20 ms or more.

**Tests.** `TestDelayAfterResponseAgesTheNextRequest` and `TestRequestBetweenSampleAndReadIsNotDatedByPreviousOne`.
