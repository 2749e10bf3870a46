package blob

import (
	"time"

	"ringstore/internal/cluster/budget"
)

// The CPU time of a node for the requests of background work, with a cached index.
const (
	requestCost    = 50 * time.Microsecond
	seekCost       = 3 * time.Microsecond
	listedCopyCost = time.Microsecond
	readCopyCost   = 6 * time.Microsecond
	putCopyCost    = 15 * time.Microsecond
)

// EstimateCost implements rpc.CostEstimator.
func (r *inventoryRequest) EstimateCost() time.Duration {
	return requestCost + time.Duration(len(r.Query.Blobs))*seekCost
}

// EstimateCost implements rpc.CostEstimator.
func (p *InventoryPage) EstimateCost() time.Duration {
	return time.Duration(len(p.Copies))*listedCopyCost + p.verificationCost
}

// EstimateCost implements rpc.CostEstimator. A copy without a margin is never deferred.
func (r *readCopiesRequest) EstimateCost() time.Duration {
	if r.IsUrgent {
		return 0
	}
	return requestCost + time.Duration(len(r.Copies))*readCopyCost
}

// EstimateCost implements rpc.CostEstimator.
func (r *readCopiesReply) EstimateCost() time.Duration {
	return time.Duration(len(r.Data)) * budget.ByteCost
}

// EstimateCost implements rpc.CostEstimator. A copy without a margin is never deferred.
func (r *putCopiesRequest) EstimateCost() time.Duration {
	if r.IsUrgent {
		return 0
	}
	return requestCost + time.Duration(len(r.Copies))*putCopyCost + time.Duration(len(r.Data))*budget.ByteCost
}

func estimateVerificationCost(info *CopyInfo) time.Duration {
	return readCopyCost + time.Duration(info.StoredSize)*budget.ByteCost/2
}
