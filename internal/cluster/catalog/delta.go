package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file delta.go -io=false -tests=false
//msgp:limit arrays:16777216

const (
	deltaFormatVersion = 2
	// oldestFormatVersion has a subset of the current fields.
	oldestFormatVersion = 1
)

// Delta leads from one revision of the Map to the next. Each entity replaces the one with its ID.
// A snapshot is a Delta from the empty Map.
type Delta struct {
	Revision Revision
	// Hashes holds the chain hashes of consecutive revisions, the last of which is Revision.
	Hashes []uint64 `msg:",omitempty"`
	// ClusterVersion is the rpc.ClusterVersion that becomes active, or 0 if it does not change.
	ClusterVersion uint8     `msg:",omitempty"`
	Identity       *Identity `msg:",omitempty"`
	// Epoch is the new ring epoch, or 0 if no ring changes.
	Epoch       ring.Epoch
	NewRings    []*ring.Ring  `msg:",omitempty"`
	RingChanges []RingChanges `msg:",omitempty"`

	Nodes             []*Node         `msg:",omitempty"`
	Devices           []*Device       `msg:",omitempty"`
	Settings          *Settings       `msg:",omitempty"`
	AreRemovalsPaused *bool           `msg:",omitempty"`
	RebuildOrders     []*RebuildOrder `msg:",omitempty"`
	TimeGaps          []TimeGap       `msg:",omitempty"`
	TrashFreezes      []TrashFreeze   `msg:",omitempty"`

	Tenants           []*Tenant    `msg:",omitempty"`
	AccessKeys        []*AccessKey `msg:",omitempty"`
	RevokedAccessKeys []string     `msg:",omitempty"`
	Buckets           []*Bucket    `msg:",omitempty"`
	Targets           []*Target    `msg:",omitempty"`

	// Controllers needs rpc.GateControllerMembership.
	Controllers *ControllerSet `msg:",omitempty"`
	// MasterKey is a MasterKeyID, or 0 unless the revision belongs to a rotation.
	MasterKey uint64 `msg:",omitempty"`
	// BarrierRevision is a Revision, or 0 if it does not change.
	BarrierRevision uint64 `msg:",omitempty"`
	// LastDroppedBucket is a BucketID, or 0 if it does not change. msgp would not omit the named type.
	LastDroppedBucket uint64 `msg:",omitempty"`
	// FinishedDroppedBuckets adds IDs to those of the Map.
	FinishedDroppedBuckets []BucketID `msg:",omitempty"`
	// DroppedVersionings adds entries to those of the Map.
	DroppedVersionings []DroppedVersioning `msg:",omitempty"`
	// NodeIDFloor is a ring.NodeID, or 0 if it does not change.
	NodeIDFloor uint32 `msg:",omitempty"`
	// SkippedEpochs adds ranges to those of the Map.
	SkippedEpochs []EpochRange `msg:",omitempty"`
	// Lineage needs rpc.GateCatalogLineage.
	Lineage *Lineage `msg:",omitempty"`
	// Announcement needs rpc.GateCommitAnnouncement.
	Announcement *CommitAnnouncement `msg:",omitempty"`

	// RevokedIdentities adds gateways and administrators, in the form ROLE-ID, to those already revoked.
	RevokedIdentities []string `msg:",omitempty"`
}

// EpochRange is a range of ring epochs that excludes both ends.
type EpochRange struct {
	After, Before ring.Epoch
}

// Lineage identifies the history that a restore has started at Revision. Two restores can issue the same revisions, but not the same ID.
type Lineage struct {
	ID       uint64
	Revision Revision
}

// CommitAnnouncement holds, in order, the only partitions whose moves the ring epoch Epoch may commit.
type CommitAnnouncement struct {
	Epoch      ring.Epoch
	Partitions []ring.PartitionID
}

// RingChanges holds the new placements of one ring.
type RingChanges struct {
	Policy  ring.Policy
	Changes []ring.Change
}

// Encode returns a format version byte followed by the MessagePack form of d.
func (d *Delta) Encode() []byte {
	// Append allocates for the worst case, and callers retain the result.
	return slices.Clone(d.Append(nil))
}

// Append adds the result of Encode to buffer, without an intermediate copy.
func (d *Delta) Append(buffer []byte) []byte {
	encoded, err := d.MarshalMsg(append(buffer, deltaFormatVersion))
	if err != nil {
		panic(fmt.Sprintf("catalog: encode revision=%d: %v", d.Revision, err))
	}
	return encoded
}

// DecodeDelta is the inverse of Delta.Encode.
func DecodeDelta(encoded []byte) (*Delta, error) {
	if len(encoded) == 0 {
		return nil, errors.New("decode catalog delta: the input is empty")
	}
	if encoded[0] < oldestFormatVersion || encoded[0] > deltaFormatVersion {
		return nil, fmt.Errorf("decode catalog delta: unknown format_version=%d", encoded[0])
	}
	delta := new(Delta)
	_, err := delta.UnmarshalMsg(encoded[1:])
	if err == nil && delta.Settings != nil {
		delta.Settings, err = decodeSettings(encoded[1:])
	}
	if err != nil {
		return nil, fmt.Errorf("decode catalog delta: %w", err)
	}
	return delta, nil
}

// decodeSettings returns the Settings of a Delta, with the defaults of those that its writer did not know.
func decodeSettings(encodedDelta []byte) (*Settings, error) {
	settings := DefaultSettings()
	_, err := settings.UnmarshalMsg(msgp.Locate("Settings", encodedDelta))
	return &settings, err
}

// HasSecrets reports whether WithoutSecrets may omit a part of d.
func (d *Delta) HasSecrets() bool {
	return len(d.AccessKeys)+len(d.Targets) > 0 || slices.ContainsFunc(d.Buckets, func(bucket *Bucket) bool { return bucket.Import.IsOpen() })
}

// WithoutSecrets returns d as a process that authenticates no client may see it.
func (d *Delta) WithoutSecrets() *Delta {
	redacted := *d
	redacted.AccessKeys = nil
	for _, accessKey := range d.AccessKeys {
		redacted.AccessKeys = append(redacted.AccessKeys, accessKey.WithoutSecret())
	}
	redacted.Targets, redacted.Buckets = omitCredentials(d.Targets), omitImportCredentials(d.Buckets)
	return &redacted
}

// Snapshot returns the Delta from which NewMapFromSnapshot rebuilds m.
func (m *Map) Snapshot() *Delta {
	var controllers *ControllerSet
	if m.Controllers.Version > 0 {
		controllers = new(m.Controllers)
	}
	var lineage *Lineage
	if m.Lineage.ID != 0 {
		lineage = new(m.Lineage)
	}
	return &Delta{
		Revision:          m.Revision,
		Controllers:       controllers,
		Hashes:            m.hashes.Values(),
		ClusterVersion:    uint8(m.ClusterVersion),
		BarrierRevision:   uint64(m.BarrierRevision),
		MasterKey:         uint64(m.MasterKey),
		Identity:          &Identity{m.ClusterID, m.Region, m.HashSecret},
		Epoch:             m.Epoch,
		NewRings:          slices.Collect(iterateSlice(m.Rings[:])),
		Nodes:             slices.Collect(m.AllNodes()),
		Devices:           slices.Collect(m.AllDevices()),
		Settings:          new(m.Settings),
		AreRemovalsPaused: new(m.AreRemovalsPaused),
		RebuildOrders:     m.RebuildOrders,
		TimeGaps:          m.TimeGaps,
		TrashFreezes:      m.TrashFreezes,
		Tenants:           slices.Collect(m.AllTenants()),
		AccessKeys:        slices.Collect(m.AllAccessKeys()),
		Buckets:           slices.Collect(m.AllBuckets()),
		Targets:           m.Targets,
		LastDroppedBucket: uint64(m.LastDroppedBucket),
		NodeIDFloor:       uint32(m.NodeIDFloor),
		SkippedEpochs:     m.SkippedEpochs,
		Lineage:           lineage,
		Announcement:      m.Announcement,
		RevokedIdentities: m.listRevokedIdentities(),

		FinishedDroppedBuckets: m.FinishedDroppedBuckets,
		DroppedVersionings:     m.DroppedVersionings,
	}
}

// NewMapFromSnapshot is the inverse of Map.Snapshot.
func NewMapFromSnapshot(snapshot *Delta) (*Map, error) {
	m := NewMap()
	m.Revision = snapshot.Revision - 1
	return m.Apply(snapshot)
}

// DecodeSnapshot returns the Map of an encoded snapshot.
func DecodeSnapshot(encoded []byte) (*Map, error) {
	snapshot, err := DecodeDelta(encoded)
	if err != nil {
		return nil, err
	}
	return NewMapFromSnapshot(snapshot)
}
