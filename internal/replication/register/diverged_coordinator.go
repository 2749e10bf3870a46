package register

import "ringstore/internal/cluster/catalog"

// loadForUpdate is loadChosen for one key whose record is about to be replaced. If a quorum holds a later record that the local
// checkpoint covers, the local replica has silently lost that. It is proposed again, because the update would discard it permanently.
// The same round confirms the ballot of an idle coordinator.
func (c *coordinator) loadForUpdate(key catalog.Key) ([]view, error) {
	changes := []change{{Key: key}}
	views, err := c.loadChosen(changes)
	if err != nil || !views[0].record.GetVersion().Less(views[0].markers.CompleteThrough) && !c.isIdle() {
		return views, err
	}
	remoteViews, err := c.readQuorum([]catalog.Key{key}, nil)
	if err != nil {
		return nil, err
	}
	local, remote := views[0], remoteViews[0].record
	// Each primary reclaims a tombstone at its own time.
	if !local.record.GetVersion().Less(remote.GetVersion()) || local.markers.CompleteThrough.Less(remote.Version) ||
		local.record == nil && remote.State.IsTombstone {
		return views, nil
	}
	return remoteViews, c.repropose(changes, []int{0}, remoteViews)
}
