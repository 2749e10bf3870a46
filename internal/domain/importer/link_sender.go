package importer

import (
	"fmt"
	"slices"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/stream"
)

const (
	// maxChangedKeyConcurrency is the number of keys of one message that a site reads or transfers at a time.
	maxChangedKeyConcurrency = 320
	// maxMessageVersionCount keeps a message with the longest IDs and ETags within the size of a request.
	maxMessageVersionCount = 2048
	// repeatedVersionCount is the overlap of the parts of a divided history. The receiver positions a version by its listed neighbors.
	repeatedVersionCount = 64
)

// Peer is the bucket at the other site of a catalog.Link.
type Peer interface {
	Source
	// SendChanges returns the result of the other site's ApplyChanges, in bounded time.
	SendChanges(message []byte) (reply []byte, _ error)
	Close()
}

// Sender is the stream.Consumer of a catalog.Link. It tells the other site what to fetch and what was deleted.
type Sender struct {
	Peer
	Runtime sched.Runtime
	Objects *object.Service
	Bucket  catalog.BucketID
	// Controller starts a backfill at this site.
	Controller *controlapi.Client
	// peerProtocol is the Protocol that the other site has stated.
	peerProtocol atomic.Uint32
}

func (s *Sender) sendMessage(m *catalog.Map, changes Changes) (reply batchReply, _ error) {
	if bucket := m.FindBucket(s.Bucket); bucket.GetUnconfirmed().HasImport {
		return reply, fmt.Errorf("the link of bucket=%q is from a restored backup: review it with `ringstore controller confirm`", bucket.Name)
	}
	changes.Link, changes.Protocol = m.FindBucket(s.Bucket).Import.Link.ID, Protocol1
	// The generated encoder of a struct of plain fields cannot fail.
	message, _ := changes.MarshalMsg(nil)
	// Only an equal message joins the transfers that are in progress.
	for !reply.IsDone {
		encoded, err := s.SendChanges(message)
		if err != nil {
			return reply, err
		}
		reply = batchReply{}
		if _, err := reply.UnmarshalMsg(encoded); err != nil || !reply.IsDone && reply.Protocol == 0 {
			return reply, fmt.Errorf("the endpoint has answered with %.64q, expected the reply of a ringstore gateway", encoded)
		}
	}
	return reply, checkReceiverProtocol(changes.Protocol, reply.Protocol)
}

// DeliverGap implements stream.Consumer.
func (s *Sender) DeliverGap(m *catalog.Map, _ stream.Gap) error {
	if imported := m.FindBucket(s.Bucket).Import; imported.IsReplica() && !imported.IsPaused {
		// A rebuild may have lost versions here, and the primary accepts no message.
		return s.Controller.Report(controlapi.Report{Backfill: s.Bucket})
	}
	_, err := s.sendMessage(m, Changes{NeedsBackfill: true})
	return err
}

func isDeletion(t event.Type) bool { return t == event.Deleted || t == event.Expired }

func isEdit(t event.Type) bool {
	return t == event.TagsPut || t == event.TagsDeleted || t == event.LockChanged
}

// groupEvents returns the keys of events, without their Versions.
func groupEvents(events []event.Event) (keys []KeyChanges) {
	indexes := map[string]int{}
	for _, e := range events {
		if _, found := indexes[e.Name]; !found {
			indexes[e.Name], keys = len(keys), append(keys, KeyChanges{Name: e.Name})
		}
		key, id := &keys[indexes[e.Name]], object.VersionID(e.Version.ID)
		key.Sequencer = []byte(max(string(key.Sequencer), string(e.Sequencer)))
		switch {
		case isDeletion(e.Type):
			// A repeated DELETE has an event too, and must not count against the other site's breakers again.
			if index := slices.IndexFunc(key.Deleted, func(deletion Deletion) bool { return deletion.ID == id }); index >= 0 {
				earlier := key.Deleted[index]
				key.Deleted[index] = Deletion{ID: id, Time: max(earlier.Time, e.Time), IsExpiry: earlier.IsExpiry && e.Type == event.Expired}
			} else {
				key.Deleted = append(key.Deleted, Deletion{ID: id, Time: e.Time, IsExpiry: e.Type == event.Expired})
			}
		case isEdit(e.Type):
			key.Edited = append(key.Edited, id)
		}
	}
	return keys
}

// DeliverEvents implements stream.Consumer.
func (s *Sender) DeliverEvents(m *catalog.Map, events []event.Event) error {
	bucket, keys := m.FindBucket(s.Bucket), groupEvents(events)
	histories := make([]object.History, len(keys))
	err := sched.TryEach(s.Runtime, len(keys), maxChangedKeyConcurrency, func(index int) (err error) {
		if !bucket.IsFinished() {
			histories[index], err = s.Objects.ReadHistory(catalog.MakeObjectKey(s.Bucket, keys[index].Name))
		}
		// A restore of the trash has undone the removal of a version that is present.
		keys[index].Deleted = slices.DeleteFunc(keys[index].Deleted, func(deletion Deletion) bool {
			return slices.ContainsFunc(histories[index].Versions, func(version object.SourceVersion) bool { return version.ID == deletion.ID })
		})
		for position, deletion := range keys[index].Deleted {
			keys[index].Deleted[position].IsExpiryMarker = histories[index].HasRemovedExpiryMarker(deletion.ID)
		}
		if bucket.Import.IsOpen() {
			// Otherwise the bucket is being purged, and the other site can fetch nothing.
			write := histories[index].ExpiredWrite
			keys[index].Versions, keys[index].ExpiredWrite = histories[index].Versions, write.Digest
			keys[index].ExpiredWriteModifiedAt, keys[index].UndeletedAt = write.ModifiedAt, write.UndeletedAt
			keys[index].UnreplacedWrite = histories[index].UnreplacedWrite
			keys[index].PendingEdits, keys[index].RetaggedExpiries = histories[index].PendingEdits, histories[index].RetaggedExpiries
		}
		return err
	})
	if err != nil {
		return err
	}
	var outcome deliveryOutcome
	if bucket.Import.IsReplica() && !bucket.Import.IsPaused {
		outcome = s.confirmKeys(keys)
	} else {
		outcome, err = s.sendKeys(m, keys)
	}
	if err == nil && bucket.Import.IsOpen() {
		err = sched.TryEach(s.Runtime, len(keys), maxChangedKeyConcurrency, func(index int) error {
			if name := keys[index].Name; !outcome.isIncomplete[name] {
				return s.Objects.AcknowledgeHistory(catalog.MakeObjectKey(s.Bucket, name), bucket.Import.Link, histories[index])
			}
			return nil
		})
	}
	deferral := &stream.DeferredError{Events: outcome.selectRemainingEvents(events), Causes: outcome.causes}
	if err != nil || len(deferral.Events) == 0 {
		return err
	}
	return deferral
}

// deliveryOutcome holds what the other site has not applied.
type deliveryOutcome struct {
	// isIncomplete holds the keys with a version or an edit that has failed.
	isIncomplete map[string]bool
	isUndeleted  map[change]bool
	causes       []string
}

// selectRemainingEvents returns the events to repeat. One event stands for all new versions of a key, and one for the edits of a version.
func (o *deliveryOutcome) selectRemainingEvents(events []event.Event) (remaining []event.Event) {
	isSelected := map[change]bool{}
	for _, e := range events {
		described := change{Name: e.Name}
		if isEdit(e.Type) {
			described.VersionID = e.Version.ID
		}
		if isDeletion(e.Type) && o.isUndeleted[change{e.Name, e.Version.ID}] {
			remaining = append(remaining, e)
		} else if o.isIncomplete[e.Name] && !isSelected[described] {
			remaining, isSelected[described] = append(remaining, e), true
		}
	}
	return remaining
}

func (s *Sender) sendKeys(m *catalog.Map, keys []KeyChanges) (deliveryOutcome, error) {
	outcome := deliveryOutcome{isIncomplete: map[string]bool{}, isUndeleted: map[change]bool{}}
	if err := s.negotiateProtocol(m); err != nil {
		return outcome, err
	}
	for _, message := range divideKeys(keys) {
		reply, err := s.sendMessage(m, Changes{Keys: message})
		if err != nil {
			return outcome, err
		}
		outcome.causes = append(outcome.causes, reply.Report.listCauses()...)
		for index, key := range message {
			outcome.isIncomplete[key.Name] = outcome.isIncomplete[key.Name] || slices.Contains(reply.IncompleteKeys, index)
		}
		for _, deletion := range reply.FailedDeletions {
			outcome.isUndeleted[deletion] = true
		}
	}
	return outcome, nil
}

// divideKeys puts the deletions of a key after all of its versions. It divides only a history that exceeds a message.
func divideKeys(keys []KeyChanges) (messages [][]KeyChanges) {
	var message []KeyChanges
	freeCount := maxMessageVersionCount
	for _, key := range keys {
		if len(key.Versions) > freeCount && len(message) > 0 {
			messages, message, freeCount = append(messages, message), nil, maxMessageVersionCount
		}
		for len(key.Versions) > freeCount {
			head := key
			later := key.Versions[freeCount:]
			head.Versions, head.Deleted, key.Versions = key.Versions[:freeCount], nil, key.Versions[freeCount-repeatedVersionCount:]
			index := max(slices.IndexFunc(later, func(version object.SourceVersion) bool { return !version.IsExpiry }), 0)
			head.LaterWrite = later[index : index+1]
			messages = append(messages, []KeyChanges{head})
		}
		message, freeCount = append(message, key), freeCount-len(key.Versions)
	}
	return append(messages, message)
}
