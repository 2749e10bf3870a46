package blob

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// Reference is a blob that a record of the object key Owner references.
type Reference struct {
	Owner catalog.Key
	Ref   Ref
}

// SurveyOptions configures Client.Survey.
type SurveyOptions struct {
	// PageTimeout bounds each request. A device that exceeds it counts as silent.
	PageTimeout time.Duration
	// AwaitsSuspected means that a suspicion ends no request that has been sent.
	AwaitsSuspected bool
	// BacksOff means that a device whose answers have been late counts as silent for a while, and gets no request.
	BacksOff bool
	// Verify makes the devices read every copy.
	Verify bool
	// UnverifiedFragments is the bit set of the fragments that Verify omits.
	UnverifiedFragments uint16
	// IsExhaustive asks all devices even for a blob whose primaries hold every copy. For an unreadable blob, every
	// unreachable device of the cluster then counts as silent.
	IsExhaustive bool
}

// Survey returns the Status of each of references, which belong to the partition of placement. It asks
// the primaries of the target list, and only for incomplete blobs also the handoffs, the old list and
// the devices of the upload. For unreadable blobs it then asks all other devices. One request to a
// device covers MaxQueryLength blobs. An anchored blob is surveyed in its own partition.
func (c *Client) Survey(placement ring.Placement, references []Reference, options SurveyOptions) []*Status {
	if placement.Partition.Policy() == ring.Hot && slices.ContainsFunc(references, func(r Reference) bool { return r.Ref.IsAnchored }) {
		return c.surveyBothRings(placement, references, options)
	}
	return c.surveyPartition(placement, references, options)
}

func (c *Client) surveyPartition(placement ring.Placement, references []Reference, options SurveyOptions) []*Status {
	statuses, names, byName := makeStatuses(placement, references)
	primaries := placement.Target()[:placement.Partition.Policy().CopyCount()]
	for batch := range slices.Chunk(names, MaxQueryLength) {
		c.surveyDevices(placement, primaries, batch, byName, options)
		if !options.IsExhaustive {
			// A request that has timed out may still read batch.
			batch = slices.DeleteFunc(slices.Clone(batch), func(name Name) bool { return byName[name].IsComplete() })
		}
		if len(batch) == 0 {
			continue
		}
		others := slices.Clone(placement.Devices())
		for _, name := range batch {
			others = append(others, byName[name].Ref.Devices...)
		}
		slices.Sort(others)
		others = slices.DeleteFunc(slices.Compact(others), func(device ring.DeviceID) bool { return slices.Contains(primaries, device) })
		c.surveyDevices(placement, others, batch, byName, options)
		if unreadable := slices.DeleteFunc(slices.Clone(batch), func(name Name) bool {
			return byName[name].ComputeMargin() >= 0
		}); len(unreadable) > 0 {
			c.surveyDevices(placement, c.listPossibleHolders(slices.Concat(primaries, others), options.IsExhaustive), unreadable, byName, options)
		}
	}
	for _, name := range names {
		byName[name].checkBlobDigest()
	}
	return statuses
}

// IsLost reports whether the blob stays unreadable even if every silent device that may return holds a copy.
func (s *Status) IsLost(m *catalog.Map) bool {
	margin := s.ComputeMargin()
	for _, id := range s.SilentDevices {
		// Only an administrator's removal of a dead device rules out its return.
		if device := m.FindDevice(id); device != nil && (!device.IsRemoved || !m.IsDeviceDown(id)) {
			margin++
		}
	}
	return margin < 0
}

// makeStatuses also returns the ordered names of the blobs that have copies. References to one blob share their Status.
func makeStatuses(placement ring.Placement, references []Reference) (statuses []*Status, names []Name, byName map[Name]*Status) {
	statuses, byName = make([]*Status, len(references)), make(map[Name]*Status, len(references))
	for index, reference := range references {
		reference.Owner = reference.Ref.ResolveOwner(reference.Owner)
		name := Name{Owner: reference.Owner, ID: reference.Ref.ID}
		if byName[name] == nil {
			extents := make([]ExtentStatus, reference.Ref.CountExtents(placement.Partition.Policy()))
			byName[name] = &Status{Reference: reference, Placement: placement, Extents: extents}
			if reference.Ref.Size > 0 {
				names = append(names, name)
			}
		}
		statuses[index] = byName[name]
	}
	slices.SortFunc(names, CompareNames)
	return statuses, names, byName
}

// EstimateMove returns statuses that are only fit for Repair, and are no evidence. It asks the new primaries of the joint placement,
// one other for the headers, and during an outage the handoffs. It assumes that the other reachable primaries hold their copies.
// It returns false if a device is silent, or the answers contradict that assumption.
func (c *Client) EstimateMove(placement ring.Placement, references []Reference, pageTimeout time.Duration) ([]*Status, bool) {
	m, policy := c.environment.Maps.Current(), placement.Partition.Policy()
	var asked ring.List
	for position, device := range placement.Next[:policy.CopyCount()] {
		if device != placement.Current[position] {
			asked = append(asked, device)
		}
	}
	isUnreachable := func(device ring.DeviceID) bool { return !c.environment.IsReachable(m, device) }
	var assumed []Location
	for position, device := range placement.Current[:policy.CopyCount()] {
		if !isUnreachable(device) && !slices.Contains(asked, device) {
			assumed = append(assumed, Location{Receipt: Receipt{Device: device, Fragment: GetPositionFragment(policy, position)}})
		}
	}
	if len(assumed) == 0 {
		return nil, false
	}
	// A copy that an outage has left on a handoff needs no reconstruction.
	if slices.ContainsFunc(placement.Current[:policy.CopyCount()], isUnreachable) {
		asked = append(asked, slices.DeleteFunc(slices.Clone(placement.Current[policy.CopyCount():]), func(device ring.DeviceID) bool {
			return isUnreachable(device) || slices.Contains(asked, device)
		})...)
	}
	witness, options := assumed[0].Device, SurveyOptions{PageTimeout: pageTimeout, AwaitsSuspected: true, BacksOff: true}
	statuses, names, byName := makeStatuses(placement, references)
	for batch := range slices.Chunk(names, MaxQueryLength) {
		c.surveyDevices(placement, append(ring.List{witness}, asked...), batch, byName, options)
	}
	for _, name := range names {
		status := byName[name]
		status.checkBlobDigest()
		for index := range status.Extents {
			extent := &status.Extents[index]
			if status.SilentDevices != nil || len(extent.Locations) == 0 || extent.Locations[0].Device != witness || !extent.Locations[0].IsLive() {
				return nil, false
			}
			extent.Locations = append(extent.Locations, assumed[1:]...)
		}
	}
	return statuses, true
}

// listPossibleHolders returns the devices that may hold a copy, except for excluded. A move does not wait for a removed
// device that is down, and its removal can be canceled. So any device may hold the last copy of a blob although it is on no list.
func (c *Client) listPossibleHolders(excluded ring.List, includesUnreachable bool) (devices ring.List) {
	m := c.environment.Maps.Current()
	for device := range m.AllDevices() {
		isSelected := c.environment.IsReachable(m, device.ID) || includesUnreachable && !device.IsRemoved
		if isSelected && device.Incarnation > 0 && m.MayHoldNeededCopies(device) && !slices.Contains(excluded, device.ID) {
			devices = append(devices, device.ID)
		}
	}
	return devices
}

func (c *Client) surveyDevices(placement ring.Placement, devices ring.List, names []Name, byName map[Name]*Status, options SurveyOptions) {
	pages := make([][]*InventoryPage, len(devices))
	query := Query{Blobs: names, Verify: options.Verify, UnverifiedFragments: options.UnverifiedFragments}
	sched.ForEach(c.environment.Runtime, len(devices), len(devices), func(index int) {
		pages[index] = c.listAllPages(placement, devices[index], query, options)
	})
	for index, device := range devices {
		if pages[index] == nil {
			for _, name := range names {
				byName[name].SilentDevices = append(byName[name].SilentDevices, device)
			}
		} else if count := pages[index][0].SurplusRemovalCount; count > 0 {
			for _, name := range names {
				if byName[name].SurplusRemovalCounts == nil {
					byName[name].SurplusRemovalCounts = map[ring.DeviceID]uint64{}
				}
				byName[name].SurplusRemovalCounts[device] = count
			}
		}
		for _, page := range pages[index] {
			for copyIndex := range page.Copies {
				info := &page.Copies[copyIndex]
				if status := byName[Name{info.Owner, info.Header.ID}]; status != nil {
					status.addCopy(Receipt{device, page.Incarnation, info.Header.Fragment}, info)
				}
			}
		}
	}
}

// listAllPages returns nil unless device answers completely.
func (c *Client) listAllPages(placement ring.Placement, device ring.DeviceID, query Query, options SurveyOptions) []*InventoryPage {
	runtime, m := c.environment.Runtime, c.environment.Maps.Current()
	if !c.environment.IsReachable(m, device) || options.BacksOff && c.inventoryBackoffs.isPaused(m.FindDevice(device), runtime.Now()) {
		return nil
	}
	var pages []*InventoryPage
	for cursor := []byte(nil); pages == nil || len(cursor) > 0; {
		startedAt := runtime.Now()
		page, err := c.listCopies(placement, device, query, cursor, startedAt.Add(options.PageTimeout), options.AwaitsSuspected)
		if options.BacksOff {
			c.inventoryBackoffs.recordResult(runtime, m.FindDevice(device), startedAt, err)
		}
		if err != nil {
			return nil
		}
		pages, cursor = append(pages, page), page.NextCursor
	}
	return pages
}
