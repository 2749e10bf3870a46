package daemon

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
)

// inspectionCost is the number of bytes that the throttle charges for the survey of one object.
const inspectionCost = 4 << 10

// repairRole is the replicator for the hot policy, and the reconstructor for the cold one.
type repairRole struct {
	*Daemon
	policy     ring.Policy
	node       repair.Client
	backlog    *backlog
	placements ring.PlacementCache
	// marginless holds each ring.PartitionID in which a blob without a margin was found since the start of its last step.
	marginless sync.Map
}

func newRepairJobs(d *Daemon, policy ring.Policy) []job {
	// A healthy cluster may survey no object for a week, and exports the counters all the same.
	inspectedObjectCounter.WithLabelValues(policy.String())
	repairedCopyCounter.WithLabelValues(policy.String())
	node := repair.Client{Environment: d.environment, Node: d.options.Node}
	role := &repairRole{Daemon: d, policy: policy, node: node, backlog: newBacklog(node, policy)}
	verifications := &verificationsJob{repairRole: role}
	return []job{
		{"changes", time.Second, (&changesJob{repairRole: role}).runPass},
		{"scans", time.Second, (&scansJob{repairRole: role}).runPass},
		{"surveys", time.Second, (&surveysJob{repairRole: role, scheduledAfter: map[ring.PartitionID]int64{}}).runPass},
		{"moves", movesInterval, (&movesJob{repairRole: role, verifications: verifications}).runPass},
		{"verifications", movesInterval, verifications.runPass},
		{"comparison", time.Minute, (&comparisonJob{repairRole: role}).runPass},
	}
}

// listWork returns the node's joint or changed partitions of the role's policy.
func (r *repairRole) listWork(isJoint bool) ([]register.Work, error) {
	work, err := r.records.ListWork(r.options.Node)
	return slices.DeleteFunc(work, func(w register.Work) bool { return w.IsJoint != isJoint || w.Partition.Policy() != r.policy }), err
}

// listOwnedPlacements returns the placements in which the node has the first record primary that is up.
func (r *repairRole) listOwnedPlacements(m *catalog.Map) (owned []ring.Placement) {
	var local ring.List
	for _, device := range m.ListNodeDevices(r.options.Node) {
		local = append(local, device.ID)
	}
	for _, placement := range r.placements.ListPlacements(m.Rings[r.policy], local...) {
		primaries := placement.Primaries()
		first := slices.IndexFunc(primaries, func(device ring.DeviceID) bool { return !m.IsDeviceDown(device) })
		if first >= 0 && slices.Contains(local, primaries[first]) {
			owned = append(owned, placement)
		}
	}
	return owned
}

// makeRepairer returns a visitor that repairs objects and notes in the backlog those that stay incomplete.
func (r *repairRole) makeRepairer(placement ring.Placement, usesHandoffs bool, means repairMeans) func([]repair.Object) {
	return r.makeFilteringRepairer(placement, usesHandoffs, means, func(repair.Health) bool { return true })
}

// makeFilteringRepairer is makeRepairer, but notes only the results for which isRecorded holds.
func (r *repairRole) makeFilteringRepairer(
	placement ring.Placement, usesHandoffs bool, means repairMeans, isRecorded func(repair.Health) bool,
) func([]repair.Object) {
	firstMap := r.environment.Maps.Current()
	began := r.backlog.makeAttempt(r.digestAvailability(firstMap, placement))
	return func(objects []repair.Object) {
		if repair.ContainsMarginlessBlob(r.environment.Maps.Current(), objects) {
			r.marginless.Store(placement.Partition, true)
		}
		copyCount, err := means.inspector.RepairObjects(objects, usesHandoffs, means.limiter)
		if err := cmp.Or(err, means.inspector.RepairUnanchoredBlobs(objects, means.limiter)); err != nil {
			r.options.Logger.Info("repair is incomplete and will be repeated", "partition", placement.Partition, "error", err)
		}
		r.limitDelayAfterTimeout(firstMap, placement, objects, err)
		repairedCopyCounter.WithLabelValues(r.policy.String()).Add(float64(copyCount))
		if len(objects) == 1 && objects[0].IsPartial {
			// The last part has the health of the whole object.
			return
		}
		inspectedObjectCounter.WithLabelValues(r.policy.String()).Add(float64(len(objects)))
		m := r.environment.Maps.Current()
		for _, inspected := range objects {
			health := inspected.ComputeHealth(m)
			if health == repair.Lost {
				r.options.Logger.Error("object has too few copies", "partition", placement.Partition, "key", inspected.Key)
			}
			// The survey covers the next list. After an abort, the current list may still lack the copy.
			if health == repair.Complete && placement.IsJoint() && r.backlog.containsKey(placement.Partition, inspected.Key) {
				health = repair.Misplaced
			}
			if isRecorded(health) {
				r.backlog.recordHealth(placement.Partition, inspected.Key, health, inspected.IsUnconfirmed(r.environment, m), began)
			}
		}
		means.limiter.WaitForBytes(len(objects) * inspectionCost)
	}
}

// isUrgent reports whether one more failure could cost data, so that the partition waits for no budget.
func (r *repairRole) isUrgent(placement ring.Placement) bool {
	_, hasMarginlessBlob := r.marginless.Load(placement.Partition)
	return hasMarginlessBlob || repair.LacksMargin(r.environment.Maps.Current(), placement)
}

// repairMeans is how a step reaches the nodes, and what it waits for.
type repairMeans struct {
	inspector *repair.Inspector
	limiter   repair.Limiter
	// isPreempted reports whether limiter may have refused a transfer, so that the step must be repeated in a later pass.
	isPreempted func() bool
}

// selectMeans takes the Map with which the pass began.
func (r *repairRole) selectMeans(m *catalog.Map, isUrgent bool) repairMeans {
	if isUrgent {
		return repairMeans{inspector: r.inspector, limiter: r.throttle, isPreempted: func() bool { return false }}
	}
	isPreempted := func() bool { return r.hasLostMarginSince(m) }
	return repairMeans{inspector: r.background.inspector, limiter: r.steps.WithPreemption(isPreempted), isPreempted: isPreempted}
}

// hasLostMarginSince reports whether a failure that earlier lacks has left an owned partition without a margin.
func (r *repairRole) hasLostMarginSince(earlier *catalog.Map) bool {
	m := r.environment.Maps.Current()
	return m.Revision != earlier.Revision && slices.ContainsFunc(r.listOwnedPlacements(m), func(placement ring.Placement) bool {
		if !repair.LacksMargin(m, placement) {
			return false
		}
		previous, _ := earlier.FindPlacement(placement.Partition)
		return repair.CountDownPrimaries(m, placement) > repair.CountDownPrimaries(earlier, previous)
	})
}

// runPartitions is repair.StepRunner.RunPartitions for up to passDuration.
func (r *repairRole) runPartitions(
	m *catalog.Map, placements []ring.Placement, passDuration time.Duration, runStep func(ring.Placement, repairMeans) (hasMore bool, err error),
) (hasProgress bool, err error) {
	hasProgress, errs := r.steps.RunPartitions(m, repair.PartitionJob{
		Placements: placements, Deadline: r.environment.Runtime.Now().Add(passDuration), IsUrgent: r.isUrgent,
		RunStep: func(index int, isUrgent bool) (hasMore bool, err error) {
			// Only what this step finds makes the next one urgent.
			r.marginless.Delete(placements[index].Partition)
			hasMore, err = runStep(placements[index], r.selectMeans(m, isUrgent))
			if err != nil {
				err = fmt.Errorf("partition=%v: %w", placements[index].Partition, err)
			}
			return hasMore, err
		},
	})
	return hasProgress, cmp.Or(errs...)
}

// digestAvailability changes when a repair that has failed may succeed. It is never 0.
func (r *repairRole) digestAvailability(m *catalog.Map, placement ring.Placement) uint64 {
	digest := uint64(placement.Epoch)
	for _, device := range placement.Devices() {
		if r.environment.IsReachable(m, device) {
			digest = extendDigest(digest, device, uint64(m.FindDevice(device).Incarnation))
		}
	}
	return digest | 1
}
