# Rehearsal with full nodes on separate machines

**Question.** Does the archive's load hold when 240 nodes are full? One machine cannot hold or serve more than a few full nodes.
The rehearsal asks it of the smallest cluster that can lose a node and keep cold buckets redundant: 14 nodes, each with the objects, partitions
and load of one of the 240. It also checks the scripts of `benchmarks/hosts/` before they use 240 machines.
