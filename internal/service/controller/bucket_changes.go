package controller

import (
	"cmp"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/monitor"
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
		if err := cmp.Or(l.waitUntilConfirmed(changeConfirmationTimeout), l.confirmations.Run(), accessState(l, checkChange)); err != nil {
			return state.Result{}, err
		}
	}
	return l.propose(state.Command{ID: change.ID, ChangeBucket: change})
}

const creationCheckInterval = monitor.EnforcementTimeout + time.Second

// planConfirmation returns the replacement of the pending document that change, or an earlier request for the
// same change, has stored. It returns nil if there is none.
func (l *leader) planConfirmation(change *controlapi.BucketChange) *controlapi.BucketConfiguration {
	var bucket *catalog.Bucket
	var confirmation controlapi.BucketConfiguration
	switch current := accessState(l, (*state.State).Map); {
	case change.Create != nil:
		bucket, confirmation.Name = current.FindBucketByName(change.Create.Name), controlapi.CreationDocument
		if bucket != nil && bucket.Tenant != change.Create.Tenant {
			return nil
		}
	case change.Configure != nil && change.Configure.Name == controlapi.SharedVersionsDocument:
		bucket, confirmation.Name = current.FindBucket(change.Configure.Bucket), change.Configure.Name
		confirmation.Document = []byte(controlapi.ConfirmedContent)
	}
	if !isConfirmable(bucket, confirmation.Name) {
		return nil
	}
	confirmation.Bucket, confirmation.IfRevision = bucket.ID, bucket.Revision
	return &confirmation
}

func isConfirmable(bucket *catalog.Bucket, documentName string) bool {
	return bucket != nil && bucket.State == catalog.BucketActive && controlapi.IsDocumentPending(bucket, documentName)
}

// confirmDocument is waitForNodes that commits confirmation once confirmation.IfRevision is in force.
func (l *leader) confirmDocument(confirmation controlapi.BucketConfiguration) (*controlapi.ChangeReply, error) {
	reply, err := l.waitForNodes(state.Result{Revision: confirmation.IfRevision, Bucket: confirmation.Bucket, IsRestricting: true})
	if err != nil || reply.IsPending {
		return reply, err
	}
	for {
		current := accessState(l, (*state.State).Map)
		bucket := current.FindBucket(confirmation.Bucket)
		if !isConfirmable(bucket, confirmation.Name) {
			return l.waitForNodes(state.Result{Revision: current.Revision, Bucket: confirmation.Bucket})
		}
		confirmation.IfRevision = bucket.Revision
		_, err = l.proposeBucketChange(&controlapi.BucketChange{Configure: new(confirmation)})
		if err != nil && rpc.GetCode(err) != rpc.CodeConflict {
			// The requested change is in force. The next repetition of it replaces the document.
			return reply, nil
		}
	}
}

// runCreationConfirmations confirms the creations whose requests have ended before they were in force.
// Otherwise the next repetition would need the controllers, however late it comes.
func (l *leader) runCreationConfirmations() {
	for confirmedRevision := catalog.Revision(0); ; {
		// The interval leaves a recent creation to its request, and lets the catalog leases without it lapse.
		earlier, readAt := l.machine.getMap(), time.Now()
		if !sched.SleepContext(l.lifetime, creationCheckInterval) {
			return
		}
		if earlier.Revision != confirmedRevision && l.confirmCreations(earlier, readAt) {
			confirmedRevision = earlier.Revision
		}
	}
}

// confirmCreations confirms the pending creations of m that are in force, and reports whether m has no pending one.
func (l *leader) confirmCreations(m *catalog.Map, committedAt time.Time) bool {
	isComplete := true
	for bucket := range m.AllBuckets() {
		if !isConfirmable(bucket, controlapi.CreationDocument) {
			continue
		}
		isComplete = false
		if !l.isInForce(bucket.Revision, committedAt) {
			continue
		}
		confirmation := controlapi.BucketConfiguration{Bucket: bucket.ID, Name: controlapi.CreationDocument, IfRevision: bucket.Revision}
		if _, err := l.confirmDocument(confirmation); err != nil || l.lifetime.Err() != nil {
			break
		}
	}
	return isComplete
}
