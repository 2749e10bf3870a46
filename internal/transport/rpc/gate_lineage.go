package rpc

// GateProposalLineage makes a re-proposal store the earlier versions of its contents.
const GateProposalLineage = Gate(ClusterVersion5)
