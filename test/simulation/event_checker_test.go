package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/domain/stream"
)

var allEventPatterns = []string{"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:LifecycleExpiration:*"}

// modelEvent is the part of an event that the history determines.
type modelEvent struct {
	Type      event.Type
	VersionID object.VersionID
	ETag      string
}

// receiver is the external system behind a target.
type receiver struct {
	*cluster
	rule event.Rule
	// failureRate is the probability that a call fails. Half of those calls have delivered their events.
	failureRate float64
	isDown      bool
	callDelay   time.Duration
	// events holds the events of each key by sequencer.
	events                     map[catalog.Key]map[string]modelEvent
	eventCount, duplicateCount int
	gaps                       map[uint64]stream.Gap
}

func makeTargetChange(name string, maxBacklog int64) controlapi.AdminChange {
	return controlapi.AdminChange{PutTarget: &catalog.Target{
		Name: name, Tenants: []catalog.TenantID{tenantID}, Credential: &catalog.AccessKey{}, MaxBacklog: maxBacklog, BatchSize: 3,
	}}
}

// addReceiver registers a target for the events of the names with prefix, in the buckets that are created later.
func (c *cluster) addReceiver(name, prefix string, maxBacklog int64) *receiver {
	c.applyChange(makeTargetChange(name, maxBacklog))
	r := &receiver{
		cluster: c, rule: event.Rule{ID: name, Target: c.getMap().FindTargetByName(name).ID, Patterns: allEventPatterns, Prefix: prefix},
		events: map[catalog.Key]map[string]modelEvent{}, gaps: map[uint64]stream.Gap{},
	}
	c.receivers = append(c.receivers, r)
	return r
}

// makeNotificationDocuments returns the documents of a bucket with a rule for each receiver.
func (c *cluster) makeNotificationDocuments() map[string][]byte {
	var configuration event.Configuration
	for _, r := range c.receivers {
		configuration.Rules = append(configuration.Rules, r.rule)
	}
	if len(configuration.Rules) == 0 {
		return map[string][]byte{}
	}
	return map[string][]byte{machine.NotificationDocument: machine.Encode(&configuration)}
}

// receiverClient is the stream.Consumer of a receiver in one node.
type receiverClient struct {
	*receiver
	runtime sched.Runtime
}

func (c *cluster) makeConsumerOpener(f *follower) stream.ConsumerOpener {
	return func(target *catalog.Target) (stream.Consumer, error) {
		if target.LinkedBucket != 0 {
			return c.sites.newSender(f, target.LinkedBucket), nil
		}
		index := slices.IndexFunc(c.receivers, func(r *receiver) bool { return r.rule.Target == target.ID })
		return receiverClient{c.receivers[index], f}, nil
	}
}

func (c receiverClient) callReceiver(receive func()) error {
	c.runtime.Sleep(c.callDelay + c.world.DrawDuration(20*time.Millisecond))
	if c.isDown || c.world.DrawBool(c.failureRate/2) {
		return errors.New("the request was lost")
	}
	receive()
	if c.world.DrawBool(c.failureRate / 2) {
		return errors.New("the reply was lost")
	}
	return nil
}

func (c receiverClient) DeliverEvents(_ *catalog.Map, events []event.Event) error {
	return c.callReceiver(func() {
		for _, e := range events {
			c.recordEvent(e)
		}
	})
}

func (c receiverClient) DeliverGap(_ *catalog.Map, gap stream.Gap) error {
	return c.callReceiver(func() { c.gaps[gap.ID] = gap })
}

func (receiverClient) Close() {}

// recordEvent requires that the write of e is already chosen, and that a sequencer names one event.
func (r *receiver) recordEvent(e event.Event) {
	key, received := catalog.MakeObjectKey(e.Bucket, e.Name), modelEvent{e.Type, normalizeVersionID(object.VersionID(e.Version.ID)), e.Version.ETag}
	r.Tracef("target=%s receives key=%v event=%v sequencer=%x", r.rule.ID, key, received, e.Sequencer)
	if !slices.Contains(r.listExpectedEvents(key), received) {
		r.reportViolation("target=%s received event=%v of key=%v without a chosen write", r.rule.ID, received, key)
	}
	if r.events[key] == nil {
		r.events[key] = map[string]modelEvent{}
	}
	switch earlier, isDuplicate := r.events[key][string(e.Sequencer)]; {
	case !isDuplicate:
		r.events[key][string(e.Sequencer)] = received
		r.eventCount++
		r.Counts["notification."+e.Type.String()]++
	case earlier == received:
		r.duplicateCount++
		r.Counts["notification.duplicate"]++
	default:
		r.reportViolation("sequencer=%x of key=%v names both %v and %v", e.Sequencer, key, earlier, received)
	}
}

// listExpectedEvents replays the operations of key in the order in which a quorum of disks has chosen them. It reads no outbox.
func (r *receiver) listExpectedEvents(key catalog.Key) (expected []modelEvent) {
	if !strings.HasPrefix(key.Name(), r.rule.Prefix) {
		return nil
	}
	chosen := slices.DeleteFunc(slices.Clone(r.history.operations[key]), func(o *operation) bool { return o.chosenAt == 0 })
	slices.SortFunc(chosen, func(a, b *operation) int { return cmp.Compare(a.chosenAt, b.chosenAt) })
	creationTypes := map[operationKind]event.Type{
		kindPut: event.CreatedByPut, kindCopy: event.CreatedByCopy, kindComplete: event.CreatedByUpload,
		kindDelete: event.DeleteMarkerCreated, kindInternal: event.ExpiryMarkerCreated,
	}
	exists := map[object.VersionID]bool{}
	for _, o := range chosen {
		exists[o.trashed.id] = false
		switch deletedID := normalizeVersionID(o.versionID); {
		case o.isRestore:
			clear(exists)
			for _, restored := range o.found {
				exists[restored.id] = true
			}
		case o.added.id != "":
			expected, exists[o.added.id] = append(expected, modelEvent{creationTypes[o.kind], o.added.id, o.added.etag}), true
		case o.trashed.id != "" && strings.HasPrefix(key.Name(), expiringPrefix):
			expected = append(expected, modelEvent{Type: event.Expired, VersionID: o.trashed.id})
		case (o.kind == kindDelete || o.kind == kindDeleteVersion) && exists[deletedID]:
			expected, exists[deletedID] = append(expected, modelEvent{Type: event.Deleted, VersionID: deletedID}), false
		}
	}
	return expected
}

// compareEvents requires that the sequencers of each key have the order of its writes. It returns the number of missing events by bucket.
func (r *receiver) compareEvents() (missingCounts map[catalog.BucketID]int64, firstMismatch error) {
	missingCounts = map[catalog.BucketID]int64{}
	for _, key := range slices.Sorted(maps.Keys(r.history.operations)) {
		var received []modelEvent
		for _, sequencer := range slices.Sorted(maps.Keys(r.events[key])) {
			received = append(received, r.events[key][sequencer])
		}
		expected, unmatched := r.listExpectedEvents(key), received
		for _, e := range expected {
			if len(unmatched) > 0 && unmatched[0] == e {
				unmatched = unmatched[1:]
			} else {
				missingCounts[key.Bucket()]++
			}
		}
		if !slices.Equal(received, expected) {
			mismatch := fmt.Errorf("target=%s has events=%v of key=%v, expected %v", r.rule.ID, received, key, expected)
			firstMismatch = cmp.Or(firstMismatch, mismatch)
			if len(unmatched) > 0 {
				r.reportViolation("surplus or misordered events: %w", mismatch)
			}
		}
	}
	return missingCounts, firstMismatch
}

func (r *receiver) checkExactEvents() error {
	_, err := r.compareEvents()
	if len(r.gaps) > 0 {
		return fmt.Errorf("target=%s has gaps=%+v, expected none", r.rule.ID, r.gaps)
	}
	return err
}

// checkGapsCoverMissingEvents requires gaps that count all missing events and name their buckets.
func (r *receiver) checkGapsCoverMissingEvents() error {
	missingCounts, mismatch := r.compareEvents()
	var uncoveredCount int64
	for _, count := range missingCounts {
		uncoveredCount += count
	}
	for _, gap := range r.gaps {
		uncoveredCount -= gap.EventCount
		for _, bucket := range gap.Buckets {
			delete(missingCounts, bucket)
		}
	}
	if uncoveredCount > 0 || len(missingCounts) > 0 {
		return fmt.Errorf("gaps=%+v lack event_count=%d or buckets=%v: %w", r.gaps, uncoveredCount, missingCounts, mismatch)
	}
	return nil
}

// checkQueuesAreErased requires that only the headers of the queues are live.
func (c *cluster) checkQueuesAreErased() error {
	for _, k := range c.disks.keyList {
		if k.key.Bucket() != catalog.QueueBucket || !k.chosen.IsLive() {
			continue
		}
		if _, suffix := k.key.Shard(); suffix != "h" {
			return fmt.Errorf("key=%v is live", k.key)
		}
	}
	return nil
}
