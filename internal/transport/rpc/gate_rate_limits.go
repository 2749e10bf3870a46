package rpc

// GateRateLimits adds request and bandwidth limits to quotas.
const GateRateLimits = Gate(ClusterVersion4)
