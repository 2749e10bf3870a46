# Finding nodes that run but cannot be reached

**Problem.** With three of six nodes at a wrong address, half of the partitions were unreadable and the health was `ok`. A
heartbeat shows only that a node reaches the controllers.

| Option | Result |
|---|---|
| The controller leader dials every node | Misses a firewall between nodes, and adds 1,000 connections to the leader. Not built. |
| Each node calls three peers once a second | **Failed the regression test.** Connections carry calls in both directions, so the misaddressed node's own dials kept it reachable for its peers, while gateways, daemons and administrators failed. |
| Each node opens a new connection to three peers, every 10 s, and every second after a failure | Chosen: 0.3 handshakes a second for each node. |

A node is marked down only if all of its probers, and at least two, fail. One node with a broken network would otherwise mark three others down. The
mark is replicated and cleared only by a successful probe, so that a new leader does not report `ok` in between.
