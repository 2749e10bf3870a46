package blob

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// Status is what a survey has found of one blob. Its methods describe the worst extent.
type Status struct {
	Reference
	Placement ring.Placement
	Extents   []ExtentStatus
	// SilentDevices holds the devices that were down or did not answer.
	SilentDevices ring.List
	// SurplusRemovalCounts holds the SurplusRemovalCount of each device's first InventoryPage, unless that is 0.
	SurplusRemovalCounts map[ring.DeviceID]uint64
}

// ExtentStatus holds the copies of one extent.
type ExtentStatus struct {
	Locations []Location
	// header is that of a copy that is not corrupt, or nil. quarantinedHeader is a valid one of a quarantined copy, or nil.
	header, quarantinedHeader *Header
	// isRecoverable means that Client.ProbeCorruptExtents has read the extent, and has set header.
	isRecoverable bool
}

// Location is one stored copy. Its Receipt is valid only if it is live.
type Location struct {
	Receipt
	IsCorrupt, IsTrashed bool
	hasPlainCopy         bool
}

// IsLive reports whether the copy counts towards redundancy.
func (l Location) IsLive() bool { return !l.IsCorrupt && !l.IsTrashed }

func (s *Status) getPolicy() ring.Policy { return s.Placement.Partition.Policy() }

func (s *Status) addCopy(receipt Receipt, info *CopyInfo) {
	header := &info.Header
	if int(header.Extent) >= len(s.Extents) || int(header.Fragment) >= countFragments(s.getPolicy()) {
		return
	}
	extent := &s.Extents[header.Extent]
	isInvalid := header.validate(s.getPolicy()) != nil ||
		int(header.ExtentSize) != s.Ref.makeLayout(s.getPolicy(), int(header.Extent)).extentSize ||
		len(s.Extents) == 1 && extendBlobDigest(0, header.Digests) != s.Ref.Digest ||
		extent.header != nil && !slices.Equal(extent.header.Digests, header.Digests)
	isCorrupt := info.IsCorrupt || isInvalid
	if !isCorrupt && extent.header == nil {
		extent.header = header
	} else if info.IsCorrupt && !isInvalid {
		extent.quarantinedHeader = header
	}
	extent.Locations = append(extent.Locations, Location{
		Receipt: receipt, IsCorrupt: isCorrupt, IsTrashed: header.TrashedAt != 0,
		hasPlainCopy: header.hasPlainCopy(s.getPolicy(), int(info.StoredSize)),
	})
}

// checkBlobDigest marks all copies corrupt if their headers do not describe the blob of the record.
func (s *Status) checkBlobDigest() {
	var digest uint64
	for _, extent := range s.Extents {
		if extent.header == nil {
			return
		}
		digest = extendBlobDigest(digest, extent.header.Digests)
	}
	if digest == s.Ref.Digest {
		return
	}
	for extentIndex := range s.Extents {
		extent := &s.Extents[extentIndex]
		extent.isRecoverable = false
		for index := range extent.Locations {
			extent.Locations[index].IsCorrupt = true
		}
	}
}

// collectHoldings returns the live copies on list.
func (e *ExtentStatus) collectHoldings(list ring.List) (held holdings) {
	for _, location := range e.Locations {
		if position := slices.Index(list, location.Device); position >= 0 && location.IsLive() {
			held[position] |= 1 << location.Fragment
		}
	}
	return held
}

func (e *ExtentStatus) computeMargin(policy ring.Policy) int {
	var fragments fragmentSet
	devices := make(ring.List, 0, maxListLength)
	for _, location := range e.Locations {
		if location.IsCorrupt {
			continue
		}
		fragments |= 1 << location.Fragment
		if !slices.Contains(devices, location.Device) {
			devices = append(devices, location.Device)
		}
	}
	if policy == ring.Hot {
		return len(devices) - 1
	}
	return min(fragments.count(), max(len(devices), ring.DataFragmentCount)) - ring.DataFragmentCount
}

// ComputeMargin returns the number of readable copies, on any devices, beyond those that a read needs.
// It is negative if the copies that are not corrupt do not suffice.
func (s *Status) ComputeMargin() int {
	margin := s.getPolicy().FaultTolerance()
	for _, extent := range s.Extents {
		margin = min(margin, extent.computeMargin(s.getPolicy()))
	}
	return margin
}

func (e *ExtentStatus) isReadable(policy ring.Policy) bool {
	return e.isRecoverable || e.computeMargin(policy) >= 0
}

// IsReadable reports whether each extent has enough copies, or Client.ProbeCorruptExtents has read it.
func (s *Status) IsReadable() bool {
	return !slices.ContainsFunc(s.Extents, func(extent ExtentStatus) bool { return !extent.isReadable(s.getPolicy()) })
}

// IsComplete reports whether each of the 3 or 12 primaries of the target list holds its own live copy.
func (s *Status) IsComplete() bool {
	for _, extent := range s.Extents {
		held := extent.collectHoldings(s.Placement.Target())
		for position := range s.getPolicy().CopyCount() {
			if !held[position].contains(int(GetPositionFragment(s.getPolicy(), position))) {
				return false
			}
		}
	}
	return true
}

// ListPrimariesWithoutCopy returns the devices for which IsComplete does not hold.
func (s *Status) ListPrimariesWithoutCopy() (devices ring.List) {
	for position, device := range s.Placement.Target()[:s.getPolicy().CopyCount()] {
		fragment := GetPositionFragment(s.getPolicy(), position)
		if slices.ContainsFunc(s.Extents, func(extent ExtentStatus) bool {
			return !slices.ContainsFunc(extent.Locations, func(l Location) bool { return l.Device == device && l.Fragment == fragment && l.IsLive() })
		}) {
			devices = append(devices, device)
		}
	}
	return devices
}

// IsFullyRedundant reports whether all 3 or 12 copies are live on distinct devices of the target list,
// handoffs included.
func (s *Status) IsFullyRedundant() bool {
	for _, extent := range s.Extents {
		held := extent.collectHoldings(s.Placement.Target())
		if assigned := assignSlots(s.getPolicy(), &held); assigned.collectSlots().count() < s.getPolicy().CopyCount() {
			return false
		}
	}
	return true
}

// CountCorruptCopies returns the number of corrupt copies in all extents. It omits those in the trash, which repair never replaces.
func (s *Status) CountCorruptCopies() (count int) {
	for _, extent := range s.Extents {
		for _, location := range extent.Locations {
			if location.IsCorrupt && !location.IsTrashed {
				count++
			}
		}
	}
	return count
}
