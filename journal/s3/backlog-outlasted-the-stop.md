# A backlog of small uploads outlasted the 10 minutes of a stop

**Found by** a model tester as a lead, and reproduced by a model developer.

**Symptom.** ffmpeg wrote 12,000 tiny DASH segments to a gateway that stopped, while four of five nodes ran for 10 ms in every 310 ms. It exited with 0.
The gateway gave up after 623 s, with 3,885 segments stored and no final manifest.

**Cause.** The backlog is bounded in bytes, but the gateway stores the uploads of a connection one at a time, and allowed a fixed 10 minutes for that.

**Fix.** The gateway gives up only after a period of 10 minutes in which it has stored nothing. Only uploads on connections that it has already reset count, so the stop stays finite.
Before each further period it sends systemd `EXTEND_TIMEOUT_USEC`, for which the units have `NotifyAccess=main`.
The same run, whose nodes recover after 640 s, now stores everything in 662 s.

**Cost.** A stop has no fixed limit. Whoever may write to a bucket can prolong it by up to 64 MiB of small uploads on each connection.

**Tests.** `TestBacklogTimeoutIsRenewedByStoredUploads`, `TestStoredBacklogCountsOnlySuccessesAfterTheReset` and `TestExtensionOfStopTimeoutReachesNotifySocket`.
No real systemd received the message. Version 252 accepts it from a service of any type, by `service_notify_message` in its source.
