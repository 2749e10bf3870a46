package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// One primary and the handoff voters are a quorum. If that primary starts from a disk image, only the handoffs hold
// the writes of that quorum, and a checkpoint of the primaries would void them.

// listComparedHandoffs returns the handoff voters if they may hold a forgotten write.
func (c *coordinator) listComparedHandoffs(m *catalog.Map) ring.List {
	if findLatestCrash(m, c.placement) == 0 || !c.mayReinstateWrites() {
		return nil
	}
	primaries := c.placement.Primaries()
	return slices.DeleteFunc(slices.Clone(c.placement.Voters()), func(id ring.DeviceID) bool { return slices.Contains(primaries, id) })
}

// awaitsHandoffs reports whether none of listComparedHandoffs isAnswering, and one of them is not down and out.
func (c *coordinator) awaitsHandoffs(m *catalog.Map, isAnswering func(ring.DeviceID) bool) bool {
	handoffs := c.listComparedHandoffs(m)
	return !slices.ContainsFunc(handoffs, isAnswering) &&
		slices.ContainsFunc(handoffs, func(id ring.DeviceID) bool { return !isDownAndOut(m, id) })
}

// isCheckpointDelayed reports whether a checkpoint could not commit, and nextCopyAt has not been reached.
func (c *coordinator) isCheckpointDelayed(m *catalog.Map) bool {
	environment := c.server.environment
	if !c.awaitsHandoffs(m, func(id ring.DeviceID) bool { return environment.IsReachable(m, id) }) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return environment.Runtime.Now().Before(c.nextCopyAt)
}

// delayNextCopy sets nextCopyAt, because the daemon repeats a failed checkpoint in every pass.
func (c *coordinator) delayNextCopy() {
	environment := c.server.environment
	nextCopyAt := environment.Runtime.Now().Add(environment.Maps.Current().Settings.CheckpointInterval)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextCopyAt = nextCopyAt
}

// reinstateFromHandoffs precedes a checkpoint of the primaries in surveyed.
func (c *coordinator) reinstateFromHandoffs(surveyed survey) error {
	m := c.server.environment.Maps.Current()
	handoffs := c.listComparedHandoffs(m)
	if len(handoffs) == 0 {
		return nil
	}
	statuses := fetchStatuses(c.server.environment, m, c.placement)
	if c.awaitsHandoffs(m, statuses.Contains) {
		return rpc.Errorf(rpc.CodeConflict, "silent_devices=%v may hold a forgotten write of partition=%v", handoffs, c.placement.Partition)
	}
	surveyed.hasChanges = slices.ContainsFunc(handoffs, func(id ring.DeviceID) bool {
		return statuses.Contains(id) && surveyed.checkpoint.Less(statuses.Find(id).Reply.Highest)
	})
	surveyed.addMembers(statuses)
	// The scan itself reinstates.
	return c.scanChanges(surveyed, surveyed.checkpoint, version.Highest, func([]heldChange) error { return nil })
}
