package register

import "time"

// The CPU time of a node for the requests of background work, with a cached index.
const (
	requestCost = 50 * time.Microsecond
	seekCost    = 3 * time.Microsecond
	recordCost  = 2 * time.Microsecond
)

// EstimateCost implements rpc.CostEstimator.
func (*scanRequest) EstimateCost() time.Duration { return requestCost }

// EstimateCost implements rpc.CostEstimator. The read of a single key is never deferred, so it may run under a permit.
func (r *readRequest) EstimateCost() time.Duration {
	if len(r.Keys) <= 1 {
		return 0
	}
	return requestCost + time.Duration(len(r.Keys))*seekCost
}

// EstimateCost implements rpc.CostEstimator.
func (r *readReply) EstimateCost() time.Duration { return time.Duration(len(r.Records)) * recordCost }
