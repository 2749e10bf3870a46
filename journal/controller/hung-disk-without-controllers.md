# Without controllers, a disk that had hung never served again

**Found by** a model tester. Without a controller majority, three disks hung for 20 s, one after another. Every GET and PUT then got 503.

**Cause.** The watchdog failed each device, and only the controllers issue the incarnation for its restart.

**Fix.** While the node reaches no leader, `Options.MustWait` keeps a hung device delayed, with its bounds on threads, requests and bytes. It fails once a leader is back or the node stops.

**Cost.** Meanwhile, requests that wait for the disk end only by their deadlines.

**Test.** `TestMustWaitPostponesStall`.

**Second fix.** A device whose 15 s ended before the controllers failed stayed offline until they returned. Now a node without a leader resumes
the earlier incarnation, if the disk reaches the last commit of the closed store, has lost no data, and no start was requested since. The process knows that
position exactly, so it needs no controller to recognize an old disk. The device recovers in each partition as after any start. Once a leader is back, it
starts again with a new incarnation, which has its blobs surveyed.

The first attempt reopened the devices and still got only 503, because all processes obeyed the catalog's offline marks. Without a leader they now ignore those too.
On real processes with three such disks of five, all GETs and PUTs then succeeded, and a disk whose blob files had been deleted stayed offline.
A temporary variant of the register simulation, whose intact restarts kept their incarnation, passed 10,000 seeds.

**Its cost.** Without a leader, an offline device is no longer known to be down. With one stopped device and a crashed node, the first listings took 5.1 s instead of 1.9 s.
A resumed device is briefly offline when the controllers return.

**Limit.** A node that requests a start just as the controllers fail waits for them, because that request may have taken effect.
The controllers may then have published a later incarnation, which fences the resumed one and makes its process exit as superseded.
`TestDiskDoesNotResumeAfterAnUnansweredStartRequest` is expected to fail.

**Tests.** `TestHungDisksReturnWithoutControllers` replaces `TestHungDeviceRestartsWithoutControllers`, whose node had never started its device.
`TestOnlyAnUnchangedDiskResumesItsIncarnation`.
