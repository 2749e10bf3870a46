# 240 full nodes

**Question.** Does the archive's load hold when 240 nodes are full? The [rehearsals](full-nodes-rehearsal.md) had the objects and the load of a node, but only 13 peers.
They cannot show the cost of 239 connections per node, of 65,536 partitions at the controllers, or a repair that spreads over the whole cluster.
