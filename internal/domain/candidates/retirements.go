package candidates

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

const (
	// maxQueueSize bounds the memory of a nameQueue.
	maxQueueSize       = 32 << 20
	nameOverheadSize   = 48
	forwardConcurrency = 16
	// maxForwardSize bounds the names of one round of forwarding, in bytes.
	maxForwardSize = 2 << 20
	// garbageBatchesPerInterval is the number of batches above which a device lets them accumulate for longer.
	garbageBatchesPerInterval = 1024
	// fullBatchSize is the size of about 100 names, whose evidence costs much more than its request.
	fullBatchSize = 8 << 10
	// A paced Plan takes 1/pacedPlanCount of the batches, and at least minPacedBatchCount.
	pacedPlanCount     = 16
	minPacedBatchCount = 32
	// pressureBatchDelay is the longest time for which retirements accumulate under disk pressure.
	pressureBatchDelay = 500 * time.Millisecond
	// urgentBatchDelay lets the last extents of a failed upload arrive.
	urgentBatchDelay = 2 * time.Second
)

// nameQueue collects names by partition, so that one read of records covers many. Beyond maxQueueSize it
// remembers only the partition.
type nameQueue struct {
	mutex sync.Mutex
	// batches is ordered by since. open holds the batch to which each partition appends.
	batches []*nameBatch
	open    map[ring.PartitionID]*nameBatch
	size    int
}

type nameBatch struct {
	partition     ring.PartitionID
	since         time.Time
	names         []blob.Name
	size          int
	hasOverflowed bool
}

func (q *nameQueue) addNames(partition ring.PartitionID, now time.Time, names ...blob.Name) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil {
		q.open = map[ring.PartitionID]*nameBatch{}
	}
	batch := q.open[partition]
	for _, name := range names {
		if batch == nil || len(batch.names) == blob.MaxQueryLength {
			batch = &nameBatch{partition: partition, since: now}
			q.open[partition], q.batches = batch, append(q.batches, batch)
		}
		if size := measureNames(name); q.size < maxQueueSize {
			batch.names, batch.size, q.size = append(batch.names, name), batch.size+size, q.size+size
		} else {
			batch.hasOverflowed = true
		}
	}
}

// isDue reports whether a batch was started by cutoff, or the queue is a quarter full.
func (q *nameQueue) isDue(cutoff time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.batches) > 0 && (!q.batches[0].since.After(cutoff) || q.size >= maxQueueSize/4)
}

func (q *nameQueue) countBatches() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.batches)
}

// computeFillRatio reaches 1 when further names would save few requests, or the queue is an eighth full.
func (q *nameQueue) computeFillRatio() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return min(max(float64(q.size)/float64(fullBatchSize*max(len(q.batches), 1)), float64(q.size)/(maxQueueSize/8)), 1)
}

// popBatch returns nil unless the queue is due. A queue has one consumer.
func (q *nameQueue) popBatch(cutoff time.Time) *nameBatch {
	if !q.isDue(cutoff) {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.batches[0]
	q.batches[0], q.batches, q.size = nil, q.batches[1:], q.size-batch.size
	if q.open[batch.partition] == batch {
		delete(q.open, batch.partition)
	}
	return batch
}

// recordRetirement is register.Server.OnRetirement.
func (s *Server) recordRetirement(partition ring.PartitionID, key catalog.Key, retired []blob.ID, retiresUnlisted bool) {
	now, owner := s.Runtime.Now(), key.Owner()
	hasAnchors := slices.Contains(retired, object.RetiredAnchorsID)
	for _, id := range retired {
		if hasAnchors {
			s.retiredAnchors.addNames(partition, now, blob.Name{Owner: owner, ID: id})
		}
		if id != object.RetiredAnchorsID {
			s.retirements.addNames(partition, now, blob.Name{Owner: owner, ID: id})
		}
	}
	if retiresUnlisted {
		s.retirements.addNames(partition, now, blob.Name{Owner: owner})
		s.closedUploads.addNames(partition, now, blob.Name{Owner: owner})
	}
}

// recordAbandonment makes a streamed blob urgent, because it may have filled the primaries and then the handoffs.
func (s *Server) recordAbandonment(partition ring.PartitionID, name blob.Name, class blob.Class) {
	queue := &s.retirements
	if class == blob.Streamed {
		queue = &s.abandonments
	}
	queue.addNames(partition, s.Runtime.Now(), name)
	if partition.Policy() == ring.Hot && object.SupportsColdClasses(s.Maps.Current()) {
		s.retiredAnchors.addNames(partition, s.Runtime.Now(), name)
	}
}

// makeBatchCutoff returns the start of the newest batch that has accumulated for long enough.
func (s *Server) makeBatchCutoff(delay time.Duration) time.Time {
	if slices.ContainsFunc(s.devices.ListValues(), (*device).IsUnderPressure) {
		delay = min(delay, pressureBatchDelay)
	}
	return s.Runtime.Now().Add(-delay)
}

// forwarder sends the retirements of the local coordinators to the devices that may hold the blobs.
type forwarder struct {
	*Server
	missed  missedRetirements
	retryAt time.Time
}

func newForwarder(s *Server) jobs.Worker { return &forwarder{Server: s} }

func (f *forwarder) listReturnedDevices(m *catalog.Map) []ring.DeviceID {
	if f.Runtime.Now().Before(f.retryAt) {
		return nil
	}
	return slices.DeleteFunc(f.missed.listDevices(), func(id ring.DeviceID) bool { return !f.IsReachable(m, id) })
}

func (f *forwarder) IsDue(m *catalog.Map) bool {
	return f.retirements.isDue(f.makeBatchCutoff(m.Settings.CheckpointInterval/4)) || f.abandonments.isDue(f.Runtime.Now()) ||
		len(f.listReturnedDevices(m)) > 0
}

func (f *forwarder) RunStep(m *catalog.Map) (cost int, err error) {
	messages := map[ring.DeviceID][]removal.Target{}
	for _, id := range f.listReturnedDevices(m) {
		messages[id] = f.missed.takeTargets(id)
	}
	cost = f.forwardQueue(m, 0, &f.abandonments, map[ring.DeviceID][]removal.Target{})
	return f.forwardQueue(m, cost, &f.retirements, messages), nil
}

// forwardQueue sends messages and the names of queue. It returns size plus the size of those names.
func (f *forwarder) forwardQueue(m *catalog.Map, size int, queue *nameQueue, messages map[ring.DeviceID][]removal.Target) int {
	isUrgent := queue == &f.abandonments
	for now := f.Runtime.Now(); size < maxForwardSize; {
		batch := queue.popBatch(now)
		if batch == nil {
			break
		}
		size += batch.size
		if batch.hasOverflowed {
			batch.names = nil
		}
		for _, id := range f.listHolders(m, batch.partition, isUrgent) {
			messages[id] = append(messages[id], removal.Target{Device: id, Partition: batch.partition, Blobs: batch.names})
		}
	}
	f.sendMessages(m, messages, isUrgent)
	return size
}

// listHolders omits the handoffs of a healthy partition, which inspect all of their copies anyway, unless isUrgent.
func (f *forwarder) listHolders(m *catalog.Map, partition ring.PartitionID, isUrgent bool) ring.List {
	placement, _ := m.FindPlacement(partition)
	if isUrgent || placement.IsJoint() || !f.areBlobPrimariesReachable(m, placement) {
		return placement.Devices()
	}
	return placement.BlobPrimaries()
}

func (f *forwarder) sendMessages(m *catalog.Map, messages map[ring.DeviceID][]removal.Target, isUrgent bool) {
	ids := slices.Sorted(maps.Keys(messages))
	unsent := make([][]removal.Target, len(ids))
	sched.ForEach(f.Runtime, len(ids), forwardConcurrency, func(index int) {
		client, targets := jobs.Client{Environment: f.Environment, Node: m.FindDevice(ids[index]).Node}, messages[ids[index]]
		for len(targets) > 0 && f.IsReachable(m, ids[index]) {
			count := min(len(targets), removal.PlanSize)
			list := &retirementList{Targets: targets[:count], IsUrgent: isUrgent}
			_, err := jobs.CallNode(client, retirementsMethod, list, jobs.QueryTimeout)
			if rpc.GetCode(err) == rpc.CodeInvalid {
				// The device would refuse these names again.
				for index := range list.Targets {
					list.Targets[index].Blobs = nil
				}
			}
			if err != nil {
				break
			}
			targets = targets[count:]
		}
		unsent[index] = targets
	})
	for _, target := range slices.Concat(unsent...) {
		if !f.Runtime.Now().Before(f.retryAt) && f.IsReachable(m, target.Device) {
			f.retryAt = f.Runtime.Now().Add(jobs.GetRetryDelay(m))
		}
		f.missed.addTarget(target)
	}
}

func (s *Server) handleRetirements(_ rpc.Peer, list *retirementList) (*rpc.Empty, error) {
	m, now := s.Maps.Current(), s.Runtime.Now()
	for _, target := range list.Targets {
		if err := s.removals.CheckRoute(m, target); err != nil {
			return nil, err
		}
		switch d := s.devices.FindValue(target.Device); {
		case d == nil:
			return nil, m.RefuseUnservedDevice(s.Jobs.Node, target.Device)
		case len(target.Blobs) == 0:
			d.markPartition(target.Partition)
		case list.IsUrgent:
			d.urgentGarbage.addNames(target.Partition, now, target.Blobs...)
		default:
			d.garbage.addNames(target.Partition, now, target.Blobs...)
		}
	}
	return &rpc.Empty{}, nil
}

// garbagePlanner plans the blobs that coordinators have named, so its cost follows the changes. Batches
// that began together are due together, on all devices, so it spreads them over a second batch delay.
type garbagePlanner struct {
	*device
	nextPlanAt time.Time
}

func newGarbagePlanner(d *device) removal.Planner { return &garbagePlanner{device: d} }

// getBatchDelay falls from the deferral, of which the pacing may use the second half, as the batches fill.
func (p *garbagePlanner) getBatchDelay(m *catalog.Map) time.Duration {
	deferral := time.Duration(float64(m.Settings.GetGarbageDeferral()/2) * (1 - p.garbage.computeFillRatio()))
	return max(deferral, m.Settings.ScaleCheckpointInterval(p.garbage.countBatches(), garbageBatchesPerInterval))
}

// isOverdue lifts the pacing, also under disk pressure and when the queue is a quarter full.
func (p *garbagePlanner) isOverdue(m *catalog.Map) bool {
	return p.garbage.isDue(p.makeBatchCutoff(2 * p.getBatchDelay(m)))
}

func (p *garbagePlanner) IsDue(m *catalog.Map) bool {
	if p.urgentGarbage.isDue(p.makeBatchCutoff(urgentBatchDelay)) {
		return true
	}
	return p.isOverdue(m) || !p.Runtime.Now().Before(p.nextPlanAt) && p.garbage.isDue(p.makeBatchCutoff(p.getBatchDelay(m)))
}

func (p *garbagePlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) error {
	plan.Retired = map[blob.ID]struct{}{}
	plan.Finish = func(served *removal.Outcome) error { return p.markUnsettledTargets(served, plan.Targets, nil) }
	queue, cutoff, pacedCount := &p.urgentGarbage, p.makeBatchCutoff(urgentBatchDelay), removal.PlanTargetCount
	if !queue.isDue(cutoff) {
		// Taking younger batches too keeps the permits few.
		queue, cutoff = &p.garbage, p.makeBatchCutoff(p.getBatchDelay(m)*3/4)
		pacedCount = max(p.garbage.countBatches()/pacedPlanCount, minPacedBatchCount)
		p.nextPlanAt = p.Runtime.Now().Add(p.getBatchDelay(m) / (2 * pacedPlanCount))
	}
	for nameCount := 0; nameCount < removal.PlanSize && len(plan.Targets) < removal.PlanTargetCount &&
		(len(plan.Targets) < pacedCount || p.isOverdue(m)); {
		batch := queue.popBatch(cutoff)
		if batch == nil {
			break
		}
		placement, _ := m.FindPlacement(batch.partition)
		names, isComplete := p.expandNames(batch, plan.Retired)
		switch {
		case !isComplete:
			p.markPartition(batch.partition)
		case len(names) == 0:
		case placement.IsJoint():
			p.markCopies(batch.partition, selection{names: names, includesOwnCopies: true})
		default:
			plan.Targets = append(plan.Targets, removal.Target{Device: p.ID, Partition: batch.partition, Blobs: names})
		}
		nameCount += len(names)
	}
	return nil
}

// expandNames replaces each zero ID by the blobs of its owner outside the trash, and adds the other IDs to retired.
func (p *garbagePlanner) expandNames(batch *nameBatch, retired map[blob.ID]struct{}) (names []blob.Name, isComplete bool) {
	slices.SortFunc(batch.names, blob.CompareNames)
	for _, name := range slices.Compact(batch.names) {
		if name.ID != (blob.ID{}) {
			names, retired[name.ID] = append(names, name), struct{}{}
			continue
		}
		err := p.Disk.Blobs.ScanCopies(batch.partition, name.Owner, name.Owner.PrefixEnd(), func(info blob.CopyInfo) bool {
			names = appendUntrashedName(names, &info)
			return len(names) < removal.PlanSize
		})
		if err != nil || len(names) >= removal.PlanSize {
			return names, false
		}
	}
	return names, !batch.hasOverflowed
}
