package controller

import (
	"cmp"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

const (
	// largeChangeSize is the size from which changes are proposed one at a time, so that no loser of a conflict enters the log.
	largeChangeSize = 4 << 10
	// These limits apply to the large changes that wait at the leader.
	maxQueuedChangeBytes       = 64 << 20
	maxQueuedTenantChangeBytes = 24 << 20
)

// changeQueue bounds and orders the large bucket changes of a leader.
type changeQueue struct {
	// proposalMutex is held from the check of a change until it is applied.
	proposalMutex sync.Mutex

	mutex            sync.Mutex
	byteCount        int
	tenantByteCounts map[catalog.TenantID]int
}

// addBytes never fails for a negative size.
func (q *changeQueue) addBytes(tenant catalog.TenantID, size int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount+size > maxQueuedChangeBytes || q.tenantByteCounts[tenant]+size > maxQueuedTenantChangeBytes {
		return rpc.Errorf(rpc.CodeOverloaded, "bucket changes of size=%d are waiting at the controller", q.byteCount)
	}
	if q.tenantByteCounts == nil {
		q.tenantByteCounts = map[catalog.TenantID]int{}
	}
	q.byteCount += size
	q.tenantByteCounts[tenant] += size
	return nil
}

// proposeBucketChange keeps a change that the state would refuse out of the Raft log.
func (l *leader) proposeBucketChange(change *controlapi.BucketChange) (state.Result, error) {
	if size := change.Msgsize(); size >= largeChangeSize {
		if err := l.largeChanges.addBytes(change.Access.Tenant, size); err != nil {
			return state.Result{}, err
		}
		defer func() { _ = l.largeChanges.addBytes(change.Access.Tenant, -size) }()
		l.largeChanges.proposalMutex.Lock()
		defer l.largeChanges.proposalMutex.Unlock()
	}
	checkChange := func(s *state.State) error { return s.CheckBucketChange(change) }
	if accessState(l, checkChange) != nil {
		// A refusal is final only if the state is current, and includes any earlier attempt of the request.
		l.waitForFollowers()
		if err := cmp.Or(l.waitUntilConfirmed(changeConfirmationTimeout), l.confirmations.Run(), accessState(l, checkChange)); err != nil {
			return state.Result{}, err
		}
	}
	return l.propose(state.Command{ID: change.ID, ChangeBucket: change})
}
