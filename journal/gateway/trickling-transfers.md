# Trickling uploads kept their memory while other tenants waited

A model found this by reading the code.

**Cause.** A transfer counted as stalled only if a single read took 5 s, so 300 bytes each second kept its buffers for good.

**Fix.** A transfer is stalled once its reads or writes have waited 5 s in all for 1 MiB. As before, it is closed only while a tenant that holds less
waits for memory.

**Cost.** Under that contention, uploads below 200 KB/s can be closed, like downloads.

**Test.** `TestTricklingTransferYieldsToAnotherTenant`.
