# Without controllers, a disk that had hung never served again

**Found by** a model tester. Without a controller majority, three disks hung for 20 s, one after another. Every GET and PUT then got 503.

**Cause.** The watchdog failed each device, and only the controllers issue the incarnation for its restart.

**Fix.** While the node reaches no leader, `Options.MustWait` keeps a hung device delayed, with its bounds on threads, requests and bytes. It fails once a leader is back or the node stops.

**Cost.** Meanwhile, requests that wait for the disk end only by their deadlines. A device that failed before the node noticed the outage still waits for the controllers, like any start.

**Test.** `TestMustWaitPostponesStall`.
