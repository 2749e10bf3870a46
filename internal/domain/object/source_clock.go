package object

import (
	"math"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// ageOffsetTolerance is the largest error of an age that needs no machine.Descriptor.AgeOffset.
const ageOffsetTolerance = 5 * time.Second

// ClockReading is the time of a store at one instant, in Unix milliseconds.
type ClockReading struct {
	// VersionTime is the date that a new version would get.
	VersionTime int64 `json:"version_time"`
	// ClusterTime, ReferenceTime and Gaps are those of a machine.Clock. For a store with one clock, both times are VersionTime.
	ClusterTime   int64            `json:"cluster_time"`
	ReferenceTime int64            `json:"reference_time"`
	Gaps          catalog.TimeGaps `json:"gaps,omitempty"`
	// IsTruncated means that the times are rounded down to seconds.
	IsTruncated bool `json:"-"`
}

// ReadClock returns the time of this cluster.
func (s *Service) ReadClock() ClockReading {
	projectedTime, clock := s.maps.ProjectedClusterTime().UnixMilli(), s.readClock()
	reference, offset := clock.ReferenceTime.UnixMilli(), machine.MaxClockOffset.Milliseconds()
	return ClockReading{
		VersionTime: max(min(s.runtime.Now().UnixMilli(), reference+offset), reference-offset, projectedTime),
		ClusterTime: projectedTime, ReferenceTime: reference, Gaps: clock.Map.TimeGaps,
	}
}

// measureApparentAge takes the date of version for one of the clock of r.
func (r ClockReading) measureApparentAge(version SourceVersion) time.Duration {
	return time.Duration(min(r.ClusterTime, r.ReferenceTime)-version.ModifiedAt) * time.Millisecond
}

// NeedsAgeOffset reports whether the age of version could be wrong without SetAgeOffset.
func (s *Service) NeedsAgeOffset(version SourceVersion) bool {
	return s.ReadClock().measureApparentAge(version) > ageOffsetTolerance
}

// SetAgeOffset gives p the age that it has at its source. local is a reading of this cluster that has preceded source.
func (p *PendingVersion) SetAgeOffset(local, source ClockReading) {
	source.ClusterTime -= source.Gaps.SumSince(time.UnixMilli(p.listed.ModifiedAt)).Milliseconds()
	offset := local.measureApparentAge(p.listed) - max(source.measureApparentAge(p.listed), 0)
	if offset > ageOffsetTolerance {
		p.descriptor.AgeOffset = uint32(min(offset/time.Second, math.MaxUint32))
	}
}

// FindNullDeletionTime returns the reference time, in Unix milliseconds, of a client's DELETE that refuses version although the key
// has never held it. It returns 0 if there is none, and in a replicated bucket.
func (k *KeyImport) FindNullDeletionTime(version SourceVersion) int64 {
	if version.ID != NullVersion || version.IsDeleteMarker || k.value.ImportMark == nil || k.request.configuration.Link != nil ||
		k.value.HasRemovedDigest(new(version.MakeDescriptor()).ComputeSourceDigest()) {
		return 0
	}
	return k.value.ImportMark.NullDeletedAt
}
