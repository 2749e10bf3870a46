package repair

import (
	"fmt"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Health classifies the copies of an object. A higher value is worse.
type Health uint8

// The values of Health.
const (
	// Complete means that every primary holds its copy.
	Complete Health = iota
	// Misplaced means that all 3 or 12 copies exist, but some only on handoffs.
	Misplaced
	// Degraded means that the object is readable, but some copy is missing, corrupt or unreachable.
	Degraded
	// Unavailable means that the object is unreadable until silent devices return.
	Unavailable
	// Lost means that the object stays unreadable even if every silent device returns with a copy.
	Lost
)

func (h Health) String() string {
	return [...]string{"complete", "misplaced", "degraded", "unavailable", "lost"}[h]
}

// MarshalText implements encoding.TextMarshaler.
func (h Health) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Health) UnmarshalText(text []byte) error {
	for *h = Complete; *h <= Lost; *h++ {
		if h.String() == string(text) {
			return nil
		}
	}
	*h = Lost
	return fmt.Errorf("health=%q is unknown", text)
}

// Object holds the copies of the blobs that the chosen record of one key references.
type Object struct {
	Key catalog.Key
	// Record is nil for an absent key.
	Record *register.Record
	Blobs  []*blob.Status
	// Err is set if Blobs is partial, because a manifest, page or part record was unreadable.
	Err error
	// unreadable is object.References.Unreadable.
	unreadable []blob.ID
	// IsPartial means that another part of the object follows. See Inspector.WithPartialObjects.
	IsPartial bool
	// partialHealth is the worst Health of the earlier parts after their visits.
	partialHealth Health
	// anchorKeys has those of the anchored blobs that Blobs omits, if mayLackAnchors holds.
	anchorKeys []catalog.Key
	// Inspector.RepairUnanchoredBlobs sets unanchoredHealth, or hasUnreadAnchor if a cold partition does not answer.
	unanchoredHealth Health
	hasUnreadAnchor  bool
}

// ComputeHealth returns the Health of the worst blob.
func (o *Object) ComputeHealth(m *catalog.Map) Health {
	health := max(o.partialHealth, o.unanchoredHealth)
	if o.Err != nil || o.hasUnreadAnchor {
		health = max(health, Unavailable)
	}
	for _, status := range o.Blobs {
		health = max(health, computeBlobHealth(m, status))
	}
	return health
}

// IsUnconfirmed reports whether o is not fully redundant only because devices that count as up have not answered.
func (o *Object) IsUnconfirmed(environment catalog.Environment, m *catalog.Map) bool {
	health := o.ComputeHealth(m)
	if health < Degraded || health == Lost || o.Err != nil || max(o.partialHealth, o.unanchoredHealth) >= Degraded {
		return false
	}
	return !slices.ContainsFunc(o.Blobs, func(status *blob.Status) bool {
		return !status.IsFullyRedundant() && slices.ContainsFunc(status.ListPrimariesWithoutCopy(), func(device ring.DeviceID) bool {
			return !slices.Contains(status.SilentDevices, device) || environment.IsKnownDown(m, device)
		})
	})
}

func computeBlobHealth(m *catalog.Map, status *blob.Status) Health {
	if status.IsComplete() {
		return Complete
	}
	if status.IsFullyRedundant() {
		return Misplaced
	}
	if status.IsReadable() {
		return Degraded
	}
	if status.IsLost(m) {
		return Lost
	}
	return Unavailable
}
