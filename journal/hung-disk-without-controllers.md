# Without controllers, a disk that had hung never served again

**Found by** a model tester. Without a controller majority, three disks hung for 20 s, one after another. Every GET and PUT then got 503.

**Cause.** The watchdog failed each device, and only the controllers issue the incarnation for its restart.

**Fix.** While the node reaches no leader, `Options.MustWait` keeps a hung device delayed, with its bounds on threads, requests and bytes. It fails once a leader is back or the node stops.

**Cost.** Meanwhile, requests that wait for the disk end only by their deadlines. A device that failed before the node noticed the outage still waits for the controllers, like any start.

**Test.** `TestMustWaitPostponesStall`.

**Still open.** A device whose 15 s ended before the controllers failed stays offline until they return. `TestHungDeviceRestartsWithoutControllers` is expected to fail.
A model examined three fixes by reading, and built none:

| Option | Why it was rejected |
|---|---|
| Reopen with the same incarnation | The start request is where the controllers learn of lost data, and a new incarnation invalidates the votes and receipts of the closed store. The directory was also unlocked, so another process may have started from it |
| Let the node choose the next incarnation | Peers accept only the one in their catalog, and the controllers may have issued the same number to another process |
| Never close a hung device | Its waiting requests would never end, nor would the node's tasks that wait for a `replica.mutex`, even with controllers |
