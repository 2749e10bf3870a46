package rpc

// GateUnconfirmedPartitions lets an operator ask a node which partitions have writes that may lack a copy.
const GateUnconfirmedPartitions = Gate(ClusterVersion5)
