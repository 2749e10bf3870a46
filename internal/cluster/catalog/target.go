package catalog

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file target.go -io=false -tests=false

// TargetID identifies a Target. It is the revision that added the target, so a Map that lacks it can tell whether it is behind.
type TargetID uint64

// Target is a destination of events that an administrator has registered. It needs rpc.GateEvents.
type Target struct {
	ID   TargetID
	Name string
	// Tenants holds the only tenants whose buckets may send events to the target.
	Tenants []TenantID
	// Endpoint is the scheme and host, for display.
	Endpoint string
	// Credential has the encoded address and credentials as its secret, so they are sealed and distributed like a secret key.
	// It is nil in the Map of a process that gets no access keys.
	Credential *AccessKey
	// MaxBacklog is the number of undelivered events above which the oldest are discarded.
	MaxBacklog int64
	// BatchSize is the limit of events in one request.
	BatchSize int
	// IsRemoved means that only ID and Name remain. The entry stays, so that the queue is erased after any outage.
	IsRemoved bool
	// LinkedBucket, unless it is 0, is the bucket whose Link owns the target. No notification rule can name such a target.
	LinkedBucket BucketID `msg:",omitempty"`
}

// QueueBucket owns the records of the targets' queues, which outlive the buckets of their events. No Map lists it.
const QueueBucket BucketID = 0

var queueBucket = &Bucket{ID: QueueBucket, Policy: ring.Hot}

// MakeQueueKey returns a key of the queue of target. All keys of one queue are in one hot partition.
func MakeQueueKey(target TargetID, suffix string) Key {
	return MakeIndexKey(QueueBucket, uint64(target), suffix)
}

// FindKeyBucket is FindBucket for a valid key, which may be that of a queue.
func (m *Map) FindKeyBucket(key Key) *Bucket {
	id := key.Bucket()
	if id == QueueBucket && key[0] == indexTag && m.HasRing(ring.Hot) {
		return queueBucket
	}
	return m.FindBucket(id)
}

// FormatTargetARN returns the name of a target in a notification configuration. Clients accept the form of an SQS queue.
func (m *Map) FormatTargetARN(name string) string {
	return "arn:aws:sqs:" + m.Region + ":ringstore:" + name
}

// PermitsTenant reports whether t, which may be nil, accepts the events of the buckets of tenant.
func (t *Target) PermitsTenant(tenant TenantID) bool {
	return t != nil && slices.Contains(t.Tenants, tenant)
}

// WithCredential returns a copy of t that has credential.
func (t *Target) WithCredential(credential *AccessKey) *Target {
	updated := *t
	updated.Credential = credential
	return &updated
}

func (m *Map) searchTargets(id TargetID) (index int, found bool) {
	return slices.BinarySearchFunc(m.Targets, id, func(target *Target, id TargetID) int { return cmp.Compare(target.ID, id) })
}

// FindTarget returns the target, which may be removed, or nil if id is unknown.
func (m *Map) FindTarget(id TargetID) *Target {
	if index, found := m.searchTargets(id); found {
		return m.Targets[index]
	}
	return nil
}

// FindTargetByName returns nil unless a target that is not removed has the name.
func (m *Map) FindTargetByName(name string) *Target {
	for _, target := range m.Targets {
		if target.Name == name && !target.IsRemoved {
			return target
		}
	}
	return nil
}

// ListActiveTargets returns the targets that are not removed, in order of ID.
func (m *Map) ListActiveTargets() []*Target {
	return slices.DeleteFunc(slices.Clone(m.Targets), func(target *Target) bool { return target.IsRemoved })
}

// IsTargetRemoved reports whether an administrator has removed the target, or a restore of the controllers has dropped it.
func (m *Map) IsTargetRemoved(id TargetID) bool {
	if target := m.FindTarget(id); target != nil {
		return target.IsRemoved
	}
	return Revision(id) <= m.Revision
}

func (m *Map) applyTargets(targets []*Target) {
	if len(targets) > 0 {
		m.Targets = slices.Clone(m.Targets)
	}
	for _, target := range targets {
		if index, found := m.searchTargets(target.ID); found {
			m.Targets[index] = target
		} else {
			m.Targets = slices.Insert(m.Targets, index, target)
		}
	}
}

func omitCredentials(targets []*Target) (redacted []*Target) {
	for _, target := range targets {
		redacted = append(redacted, target.WithCredential(nil))
	}
	return redacted
}
