package register

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

const (
	// barrierTimeout bounds one run of a Barrier.
	barrierTimeout = 4 * time.Second
	// barrierRetryDelay follows a run that has not settled every key.
	barrierRetryDelay = 100 * time.Millisecond
	// silenceTimeout is the time after which the other primaries settle the partitions of a device that has not replied.
	silenceTimeout = 500 * time.Millisecond
)

// Barrier settles all partitions through a catalog revision, with one request to each node. Only a primary proposes,
// so each primary reports on its own proposals, and the other primaries settle the partitions of a silent one.
// It is safe for concurrent use, and concurrent callers share its runs.
type Barrier struct {
	Runtime   sched.Runtime
	Transport rpc.Transport
	// GetMap returns the newest committed Map.
	GetMap func() *catalog.Map

	mutex     sync.Mutex
	isRunning bool
	// Every key is settled through completeRevision, and those outside undecidedBuckets through partialRevision.
	completeRevision, partialRevision catalog.Revision
	undecidedBuckets                  []catalog.BucketID
}

// PollSettled reports whether no proposal for a key of bucket that a change through revision voids can still become
// chosen. The bucket 0 selects all keys. It does not block: unless the result is true, it ensures that a run is in progress.
func (b *Barrier) PollSettled(revision catalog.Revision, bucket catalog.BucketID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isUndecided := bucket == allBuckets || slices.Contains(b.undecidedBuckets, bucket) || slices.Contains(b.undecidedBuckets, allBuckets)
	if revision <= b.completeRevision || revision <= b.partialRevision && !isUndecided {
		return true
	}
	if !b.isRunning {
		b.isRunning = true
		b.Runtime.Go(b.settleCluster)
	}
	return false
}

// settleCluster keeps its revision, so that later changes do not void the settlements of its earlier passes.
func (b *Barrier) settleCluster() {
	m, deadline := b.GetMap(), b.Runtime.Now().Add(barrierTimeout)
	request := BarrierRequest{Revision: m.Revision}
	for device := range m.AllDevices() {
		if m.IsDeviceDown(device.ID) || b.Transport.IsSuspected(m.DevicePeer(device.ID)) {
			request.SilentDevices = append(request.SilentDevices, device.ID)
		}
	}
	pass := &barrierPass{}
	for !pass.isComplete && b.Runtime.Now().Before(deadline) {
		pass = b.startPass(request, deadline)
		request.SilentDevices = pass.waitForReplies()
	}
	b.mutex.Lock()
	isSettled := pass.isComplete && len(pass.undecidedBuckets) == 0
	if pass.isComplete {
		b.partialRevision, b.undecidedBuckets = request.Revision, pass.undecidedBuckets
	}
	if isSettled {
		b.completeRevision = request.Revision
	}
	b.mutex.Unlock()
	if !isSettled {
		b.Runtime.Sleep(barrierRetryDelay)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isRunning = false
}

// barrierPass sends one BarrierRequest to all nodes.
type barrierPass struct {
	barrier  *Barrier
	m        *catalog.Map
	request  BarrierRequest
	deadline time.Time
	// replies receives nil if a node has left the ring epoch of m.
	replies  *sched.Queue[*BarrierReply]
	finished sched.Event

	// unconfirmed holds, in ascending order, the devices that may have proposed and are in no reply.
	unconfirmed      []ring.DeviceID
	undecidedBuckets []catalog.BucketID
	isComplete       bool
}

func (b *Barrier) startPass(request BarrierRequest, deadline time.Time) *barrierPass {
	m := b.GetMap()
	request.MapRevision, request.Epoch = m.Revision, m.Epoch
	p := &barrierPass{barrier: b, m: m, request: request, deadline: deadline, replies: sched.NewQueue[*BarrierReply](b.Runtime)}
	isCalled := map[ring.NodeID]bool{}
	for device := range m.AllDevices() {
		// A drained device is on no list, and every move is followed by a settlement.
		if device.Incarnation == 0 || device.IsDrained {
			continue
		}
		p.unconfirmed = append(p.unconfirmed, device.ID)
		if !isCalled[device.Node] {
			isCalled[device.Node] = true
			b.Runtime.Go(func() { p.callNode(device.Node) })
		}
	}
	return p
}

// callNode repeats the request until it succeeds or the pass has finished.
func (p *barrierPass) callNode(node ring.NodeID) {
	b := p.barrier
	for retryCount := 0; !p.finished.IsSet(); retryCount++ {
		reply, err := BarrierMethod.Call(b.Runtime, b.Transport, rpc.NodePeer(node), &p.request, p.deadline)
		if err == nil || rpc.GetCode(err) == rpc.CodeStaleMap && b.GetMap().Epoch != p.m.Epoch {
			p.replies.Push(reply)
			return
		}
		quorum.RetryBackoff.Sleep(b.Runtime, retryCount)
	}
}

// waitForReplies sets p.isComplete, or returns the silent devices of the next pass.
func (p *barrierPass) waitForReplies() (silent []ring.DeviceID) {
	defer p.finished.Set()
	runtime := p.barrier.Runtime
	silentAt := runtime.Now().Add(silenceTimeout)
	isAwaited := func(device ring.DeviceID) bool { return !containsDevice(p.request.SilentDevices, device) }
	for runtime.Now().Before(p.deadline) {
		isCovered, isLate := !slices.ContainsFunc(p.unconfirmed, isAwaited), !runtime.Now().Before(silentAt)
		if (isCovered || isLate) && p.hasConfirmedQuorums() {
			p.isComplete = isCovered
			return p.unconfirmed
		}
		wakeAt := silentAt
		if isLate {
			wakeAt = p.deadline
		}
		reply, hasReply := p.replies.Pop(wakeAt)
		if hasReply && reply == nil {
			break
		}
		if hasReply {
			p.unconfirmed = slices.DeleteFunc(p.unconfirmed, func(device ring.DeviceID) bool { return slices.Contains(reply.Devices, device) })
			p.undecidedBuckets = append(p.undecidedBuckets, reply.UndecidedBuckets...)
		}
	}
	return p.request.SilentDevices
}

// hasConfirmedQuorums reports whether the confirmed devices are a quorum of each partition that has an unconfirmed primary.
// Every quorum includes a primary.
func (p *barrierPass) hasConfirmedQuorums() bool {
	if len(p.unconfirmed) == 0 {
		return true
	}
	isUnconfirmed := func(device ring.DeviceID) bool { return containsDevice(p.unconfirmed, device) }
	isConfirmed := func(device ring.DeviceID) bool {
		return !isUnconfirmed(device) && p.m.FindDevice(device).Incarnation > 0
	}
	for placement := range p.m.AllPlacements() {
		if slices.ContainsFunc(placement.Primaries(), isUnconfirmed) && !placement.HasQuorum(isConfirmed) {
			return false
		}
	}
	return true
}

func containsDevice(ascending []ring.DeviceID, device ring.DeviceID) bool {
	_, found := slices.BinarySearch(ascending, device)
	return found
}
