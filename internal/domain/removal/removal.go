package removal

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

const (
	// maxCandidateCount is the limit of a Request.
	maxCandidateCount   = 1 << 16
	evidenceConcurrency = 8
	commitConcurrency   = 32
)

// removal is the execution of one Request.
type removal struct {
	*Server
	request *Request
	// m is the Map with which all evidence is judged.
	m *catalog.Map
	// clusterTime was read before m, which therefore has all of its time gaps.
	clusterTime time.Time
	// retired, abandoned, evidence and prepared are those of the PendingPlan.
	retired   map[blob.ID]struct{}
	abandoned map[blob.ID]bool
	evidence  map[blob.Name]storedEvidence
	prepared  []*Transition
	// confirmed holds those of prepared that may commit.
	confirmed map[transitionID]confirmedTransition
	// permittedOwners holds the keys for whose orphans the latest raiseOrphanFences has had a permit.
	permittedOwners map[catalog.Key]bool
	// workDeadline and copyCount bound the collection of evidence.
	workDeadline time.Time
	copyCount    atomic.Int64

	mutex  sync.Mutex
	result Result
	// entries holds what no commit has written to the log.
	entries []Entry
	// unsettled, failedBuckets and abandonedAnchors are those of the Outcome.
	abandonedAnchors []catalog.Key
	unsettled        map[ring.PartitionID]bool
	failedBuckets    map[catalog.BucketID]bool
	// used holds the removals under the current permit that may have an effect.
	used bucketVolumes
}

func (s *Server) handleRemove(caller rpc.Peer, request *Request) (*Result, error) {
	clusterTime := s.Maps.ClusterTime()
	r := &removal{
		Server: s, request: request, clusterTime: clusterTime, m: s.LearnFromRoute(rpc.Peer{}, catalog.Route{Revision: request.Revision}),
		unsettled: map[ring.PartitionID]bool{}, failedBuckets: map[catalog.BucketID]bool{},
	}
	defer func() { s.writeLog(r.entries) }()
	if err := r.checkRequest(caller); err != nil {
		return nil, r.refuse(Entry{}, err)
	}
	j, err := s.lockJob(request.Plan.Job)
	if err != nil {
		return nil, err
	}
	defer j.planners.Unlock()
	pending := j.pending.Load()
	isPending := pending != nil && pending.ID == request.Plan.ID
	r.workDeadline = s.Runtime.Now().Add(jobs.WorkTimeout)
	if isPending {
		r.retired, r.abandoned, r.evidence, r.prepared = pending.Retired, pending.abandoned, pending.evidence, pending.Transitions
	}
	if err = executors[request.Plan.Job](r); err == nil && isPending {
		j.pending.Store(nil)
		if pending.Finish != nil {
			err = pending.Finish(&Outcome{
				RemovedCount: r.result.RemovedCount, Unsettled: r.unsettled, FailedBuckets: r.failedBuckets, AbandonedAnchors: r.abandonedAnchors,
			})
		}
	}
	return &r.result, err
}

func (r *removal) checkRequest(caller rpc.Peer) error {
	if count := r.request.Plan.CountCandidates(); count > maxCandidateCount {
		return rpc.Errorf(rpc.CodeInvalid, "candidate_count=%d exceeds %d", count, maxCandidateCount)
	}
	return cmp.Or(r.Jobs.CheckCaller(caller), checkLeaseOwner(r.request.Lease, ring.NodeID(caller.ID)),
		checkRequestEpoch(r.m, r.request.Epoch))
}

func makeEpochError(kind string, m *catalog.Map, epoch ring.Epoch) error {
	return &rpc.Error{
		Code: rpc.CodeStaleMap, Message: fmt.Sprintf("%s_epoch=%d differs from ring_epoch=%d", kind, epoch, m.Epoch),
		Revision: uint64(m.Revision),
	}
}

// checkTarget refuses a target that is misrouted or moving.
func (r *removal) checkTarget(target Target) (*device, ring.Placement, error) {
	d, placement, err := r.resolveTarget(r.m, target)
	if err = cmp.Or(err, checkNotJoint(placement)); err != nil {
		r.markUnsettled(target.Partition)
		return nil, placement, r.refuse(Entry{Device: target.Device, Partition: target.Partition}, err)
	}
	return d, placement, nil
}

// CheckRoute refuses a misrouted target.
func (s *Server) CheckRoute(m *catalog.Map, target Target) error {
	_, _, err := s.resolveTarget(m, target)
	return err
}

func (s *Server) resolveTarget(m *catalog.Map, target Target) (*device, ring.Placement, error) {
	placement, found := m.FindPlacement(target.Partition)
	d := s.devices.FindValue(target.Device)
	if !found || d == nil {
		return nil, placement, rpc.Errorf(rpc.CodeInvalid, "node_id=%d has no partition=%v on device=%d", s.Jobs.Node,
			target.Partition, target.Device)
	}
	for _, name := range target.Blobs {
		if err := checkOwner(m, target.Partition, name.Owner); err != nil && !isOwnerDropped(m, name.Owner) {
			return nil, placement, err
		}
	}
	return d, placement, nil
}

// bucketVolumes holds the ObjectCount and ByteCount of what a batch removes from each bucket.
type bucketVolumes map[catalog.BucketID]controlapi.BucketRemoval

func (v bucketVolumes) addObject(bucket catalog.BucketID, size int64) {
	v[bucket] = controlapi.BucketRemoval{ObjectCount: v[bucket].ObjectCount + 1, ByteCount: v[bucket].ByteCount + uint64(max(size, 0))}
}

// withPermit runs commit under a permit for volumes, unless that is empty. Unless class is exempt from the breakers' limits,
// commit must call markUsed.
func (r *removal) withPermit(class controlapi.RemovalClass, volumes bucketVolumes, commit func(controlapi.Permit) error) error {
	if len(volumes) == 0 {
		return nil
	}
	request := controlapi.PermitRequest{Epoch: r.request.Epoch, Lease: r.request.Lease, ClusterTime: r.Maps.ClusterTime().UnixMilli()}
	for _, bucket := range slices.Sorted(maps.Keys(volumes)) {
		removed := volumes[bucket]
		removed.Bucket, removed.Revision, removed.Class = bucket, r.m.Revision, class
		request.Removals = append(request.Removals, removed)
	}
	permit, err := r.requestPermit(request)
	r.used = bucketVolumes{}
	// A request that has timed out may have been granted.
	if !isRefusal(err) {
		defer r.refundUnused(permit.ID, request.Removals)
	}
	if err != nil {
		return err
	}
	defer r.Controller.ReturnPermit(permit)
	return commit(permit)
}

// requestPermit logs a refusal, but does not report it, because the controller has counted it.
func (r *removal) requestPermit(request controlapi.PermitRequest) (controlapi.Permit, error) {
	permit, err := r.Controller.RequestPermit(request)
	r.LearnFromError(rpc.Peer{}, err)
	if isRefusal(err) {
		entry := Entry{Action: ActionRefused, Detail: "the controller refused the permit: " + err.Error()}
		if len(request.Removals) == 1 {
			entry.Bucket = request.Removals[0].Bucket
		}
		r.addEntry(entry)
	}
	return permit, err
}

func isRefusal(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.CodeStaleMap || code == rpc.CodeConflict || code == rpc.CodeInvalid
}

// checkCommit runs atomically with a commit, and never blocks.
func (r *removal) checkCommit(permit controlapi.Permit) error {
	m := r.Maps.Current()
	return cmp.Or(checkCommitEpoch(m, r.request.Epoch), checkNotPaused(m), checkPermitIsLive(permit, r.Runtime.BootNow()))
}

// refuse logs and reports a refusal by this node, and returns its cause.
func (r *removal) refuse(entry Entry, cause error) error {
	r.recordRefusal(entry, cause)
	return cause
}

func (r *removal) recordRefusal(entry Entry, cause error) {
	entry.Action, entry.Detail = ActionRefused, cause.Error()
	r.addEntry(entry)
	r.reportRefusals(1)
}

// completeEntry adds the terms of the Request.
func (r *removal) completeEntry(entry Entry) Entry {
	entry.Epoch, entry.LeaseToken = r.request.Epoch, r.request.Lease.Token
	entry.Reason = cmp.Or(entry.Reason, Reason(r.request.Plan.Job))
	return entry
}

func (r *removal) addEntry(entry Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = append(r.entries, r.completeEntry(entry))
	switch entry.Action {
	case ActionRefused:
		r.result.RefusedCount++
	case ActionTrashed, ActionRemoved:
		r.result.RemovedCount++
	}
}

func (r *removal) addToResult(removedCount, cost int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.RemovedCount += removedCount
	r.result.Cost += cost
}

func (r *removal) markUnsettled(partition ring.PartitionID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsettled[partition] = true
}
