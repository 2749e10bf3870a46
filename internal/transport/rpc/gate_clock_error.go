package rpc

// GateClockErrorBound makes a write state the error of its send time, which then counts as a delay.
const GateClockErrorBound = Gate(ClusterVersion5)
