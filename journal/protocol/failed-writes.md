# Freeing the blob of a failed write

## Problem

No record named the blob of a failed PUT, so it waited for `orphan-age` (a day), a sweep and the trash (three days), and counted
against the breakers. On five real nodes with `checkpoint-interval=4s`:

| | 20e8039 | Now |
|---|---|---|
| Disk use 20 s after five PUTs of 100 MiB with a wrong MD5 | 1,515 MiB | 14 MiB, as before the PUTs |
| 600 PUTs of 100 kB refused with 412; `orphan-age=1s`, tenant minimum 100 | The breaker trips | No trip |

## Options

| Option | Verdict |
|---|---|
| The gateway tells the holders to delete | Its word would replace the evidence of a chosen record. |
| Raise the record's blob fence | Sound, but it fails every streamed upload of the key that began no later, such as the winner of an `If-None-Match` race. |
| Add the write's ID to the record's history | Chosen. The existing rule "its write has been applied" then excludes the blob, and the exactly-once check keeps that ID from ever applying. |

The entry is marked by a result that no command can have, so the record format is unchanged. The coordinator adds it only if the ID is
absent, so a gateway that is wrong loses nothing.

Parts were the hard case: a replaced part must stay while its upload is open, and its holders know only the owner's key. So the part's
record takes the ID first, and only if its history reaches back to the blob's birth. The owner's record then carries the result.

## Delay

Through the ordinary queues, a device without disk pressure waits 30 to 60 s, and a handoff up to 16 minutes. An oversized PUT fills the
handoffs too. So streamed blobs have a queue of their own, to all devices of the partition: with default settings, five devices of 128 MiB were
empty 5 to 8 s after a PUT of 256 MiB began. Small blobs keep the batched path, because a storm of 412s would cost each device two permits a second.

A wrong guess: test runs of 45 s and more looked like a lost retirement. In the three that were traced, the time was the build of the binary.

The simulation's checker took every history entry for an applied write. It now requires that no ID is both applied and abandoned.
