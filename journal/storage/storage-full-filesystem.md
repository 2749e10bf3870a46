# Storage: starting on a full filesystem

The headroom of the active segment was later replaced by a [write-ahead log](storage-write-ahead-log.md).

A node must write three things before it answers: Pebble's new manifest, the catalog revisions that it has missed, and its incarnation.
A ballast file paid for that once. Its space went to whichever program had filled the disk, and the catalog did not use it.

| Option | Result |
|---|---|
| Several ballast files | Not built. Each one has the same race with the other program. |
| Serve from a read-only device | Not built. It cannot store an incarnation, so it cannot vote, and it cannot delete. |
| Keep the space inside the files that need it, and defer the rest | Chosen. |

The active segment and the catalog file are allocated past their ends. Pebble's writes during its start are queued in memory from the first
ENOSPC, so the disk holds a state that a crash could have left. The log has everything that the index lacks.

Two more things stood between a full device and free space. The compactor also flushed the index, so it waited for the space that it
should have freed; flushes now have their own goroutine. And no segment was removable before the first flush of a process; the checkpoint now records
how far the previous flush reached.

Five nodes on one ext4 filesystem with 0 bytes available, refilled before each start, started three times in a row and served reads.
After a DELETE, the object's files were gone in 9 s.
