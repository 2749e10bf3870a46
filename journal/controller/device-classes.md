# Device classes

**Problem.** Both rings used every device, so flash received cold fragments, and hard disks hot replicas.

| Option | Result |
|---|---|
| A weight for each device and ring | Two numbers for each disk, and a replacement or a new node silently joins both rings. Rejected without a run. |
| A class for each device, and one optional class for each ring | Chosen (`151e1618`). The scheduler only filters its members, so a change is an ordinary fenced rebalance. |
| Fall back to another class when too few nodes remain | An outage would fill the flash with fragments. Rejected: the change is refused instead. |

`max-out-percent` counts each ring's own devices. Otherwise the loss of all flash nodes would look like a small share of the cluster.

The space check first charged every byte of a hot bucket three times to the hot ring. After transitions that refuses a move to flash that fits, and accepts a cold class that is too
small. It now charges the bytes of cold classes to the cold ring.

`TestDeviceClassSimulation` changes classes and limits amid the other faults, while versions transition. It found no bug.
