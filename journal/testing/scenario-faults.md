# Faults and checks on real processes

## Network cuts

Chaos needs one-way cuts among 483 processes on one machine, without root and without a switch in the transport.

| Option | Problem |
|---|---|
| A TCP proxy for each node | 240 nodes have up to 28,680 connections among themselves, so the proxy needs 57,360 descriptors before any daemon connects. TLS 1.3 hides who dials. |
| Network namespaces | Needs user namespaces, and a second way to start and address a cluster. |
| `pidfd_getfd` with `IP_TTL` and `IP_MINTTL` | Linux only. A newly dialed socket works for up to 25 ms. |

We use the last. The kernel drops the packets, so TCP's retransmission and backoff are real. The first attempt failed with
`EOPNOTSUPP`: Go listens with Multipath TCP by default, so the scenarios set `GODEBUG=multipathtcp=0`.

## Short histories

The first limit was 64 operations and 4 unknown writes for each key. Porcupine then exceeded 60 s on two versioned keys of a
40 s run. A write was counted as unknown only after its 5 s timeout, by when many more had started, and a versioned key has one
state for each order of its writes. Now a write counts from its start, and a versioned key takes 10 writes. A search that times out is a violation.

## Keeping the new primaries empty

The daemon that holds a stale plan also repairs, and at 14 nodes it could refill a primary before anyone saw a loss. So only half
of the daemons resume before the disks are read. Without the guards, that shows 201 lost copies among 583 objects.
