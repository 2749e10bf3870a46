# Replacing a disk without restarting its node

## Problem

A failed device stayed open, so its disk could not be unmounted, and the only way to open a device was a start of the process. With
20 disks in a node, each failed disk cost a restart of 19 healthy ones and of the gateway.

## Options

| Option | Result |
|---|---|
| Rebuild all services inside the process | Not built. It keeps the gateway, but every device gets a new incarnation and recovers. |
| Swap the `Store` behind a stable wrapper | Not built. It is the smallest change, but a task that began on the old disk could commit on the new one, and each cache of disk state would need an invalidation. |
| A new object for each incarnation in every service | Chosen. `ring.DeviceTable` replaces the fixed slices. A task holds the old object, and so the old closed `Store`. |

Only the places that look a device up again by its ID could mix two incarnations: the quarantine's commit, a pending plan, a record removal
and the cursor of a drain. They compare the incarnation.

A stop does not record itself on the disk as the stop of a process does. That mark must follow the last acknowledged commit, which needs a gate
in the commit path. The price is one survey of the partitions of a disk that returns. The node keeps the last position of a stopped
disk as a witness, so an image that is only milliseconds old is recognized.

## Delivering the configuration

The packaged unit binds `node.toml` as one file, and an editor replaces its inode, so the running node reads the old contents for ever.

| Option | Result |
|---|---|
| Bind the directory | It holds `admin.pem` and `authority.pem`. |
| Copy to a stable file, then SIGHUP | `systemctl reload` would succeed whatever happens. |
| `ExecReload` reads the file in its fresh mount namespace, and sends the tables over a Unix socket | Chosen. It has an exit code. SIGHUP refuses a file whose link count is 0. |

`device start` never reads the file, so it behaves alike in every deployment. Mounts and unmounts propagate into the unit without any change to it.

## What the tests found

- On ext4 on a loop device, shut down under 300 ops/s, the disk could be unmounted after 0.34 s. One GET of 11,999 operations got 503: an offline device answered
  with the code of a full one, after which a read tried no other coordinator. It now answers as unreachable.
- A device whose directory had vanished stayed online in 4 of 6 runs. My first guess was that `MkdirAll` had created it again. In fact a failed
  `statfs` made it full, so it refused the writes that would have failed. EIO and ENOENT now take it offline.
- The gateway was ready only while no replica recovered, so a started disk would have taken it out of the load balancer. Only the devices of the
  process's start count now.
- 1,500 simulated seeds of `swap_disks`, `add_disk` and `retire_disk` found no violation.
