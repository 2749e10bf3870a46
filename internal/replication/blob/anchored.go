package blob

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// An anchored blob is referenced by a record in the hot ring, and stored as fragments under its anchor key in the cold ring.

// ResolveOwner returns the key under which the copies of r are stored. The record of referrer holds r.
func (r *Ref) ResolveOwner(referrer catalog.Key) catalog.Key {
	if r.IsAnchored {
		return catalog.MakeAnchorKey(referrer, r.ID)
	}
	return referrer
}

func isAnchored(ref Ref) bool { return ref.IsAnchored }

// surveyBothRings is Survey for a hot placement whose references include anchored ones.
func (c *Client) surveyBothRings(hot ring.Placement, references []Reference, options SurveyOptions) []*Status {
	m, statuses := c.environment.Maps.Current(), make([]*Status, len(references))
	placements, indexes := map[ring.PartitionID]ring.Placement{}, map[ring.PartitionID][]int{}
	for index, reference := range references {
		placement, err := hot, error(nil)
		if reference.Ref.IsAnchored {
			placement, err = m.Locate(reference.Ref.ResolveOwner(reference.Owner))
		}
		if err != nil {
			// m predates the cold ring, so nothing is known about the copies.
			statuses[index] = &Status{Reference: reference, Placement: hot, Extents: make([]ExtentStatus, 1), SilentDevices: hot.Devices()}
			continue
		}
		placements[placement.Partition], indexes[placement.Partition] = placement, append(indexes[placement.Partition], index)
	}
	for _, partition := range slices.Sorted(maps.Keys(placements)) {
		var selected []Reference
		for _, index := range indexes[partition] {
			selected = append(selected, references[index])
		}
		for selectedIndex, status := range c.surveyPartition(placements[partition], selected, options) {
			statuses[indexes[partition][selectedIndex]] = status
		}
	}
	return statuses
}

// separateAnchored moves the anchored blobs to s.anchored, because the coordinator of s.Owner checks only the receipts of its own partition.
func (s *ReceiptSet) separateAnchored() {
	first := slices.IndexFunc(s.Refs, isAnchored)
	if first < 0 {
		return
	}
	own := slices.DeleteFunc(slices.Clone(s.Refs), isAnchored)
	anchored := &ReceiptSet{Owner: s.Refs[first].ResolveOwner(s.Owner)}
	anchored.Refs = slices.DeleteFunc(slices.Clone(s.Refs), func(ref Ref) bool { return !ref.IsAnchored })
	if len(own) == 0 {
		anchored.Receipts, anchored.RequestedAt = s.Receipts, s.RequestedAt
	}
	*s = ReceiptSet{Owner: s.Owner, Refs: own, anchored: anchored}
}

// refreshBothRings succeeds only if the receipts in neither ring have aged while copies were added in the other.
func (c *Client) refreshBothRings(set *ReceiptSet, deadline time.Time) error {
	c.WaitForColdRing(set.Owner)
	runtime := c.environment.Runtime
	for timeout := ensurePageTimeout; ; timeout *= 2 {
		if err := c.refreshPartition(set.anchored, deadline); err != nil {
			return err
		}
		startedAt := runtime.BootNow()
		if err := c.refreshPartition(set, deadline); err != nil || runtime.BootNow().Sub(startedAt) <= MaxReceiptAge/8 {
			return err
		}
		// Two slow confirmations in sequence would age each other's receipts every time.
		sets, isConfirmed := [...]*ReceiptSet{set.anchored, set}, [2]bool{}
		sched.ForEach(runtime, len(sets), len(sets), func(index int) {
			isConfirmed[index] = len(sets[index].Refs) == 0 || c.confirmReceipts(sets[index], timeout)
		})
		if isConfirmed[0] && isConfirmed[1] {
			return nil
		}
		if !runtime.Now().Before(deadline) {
			return rpc.Errorf(rpc.CodeUnavailable, "the copies of owner=%v in both rings were not confirmed before the deadline", set.Owner)
		}
	}
}
