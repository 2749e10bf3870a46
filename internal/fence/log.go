package fence

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/catalog"
	"ringstore/internal/object"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/storage"
)

const (
	// MaxLogLimit is the limit of LogQuery.Limit.
	MaxLogLimit = 4096
	// A slot takes no further entry once it has logSlotSize bytes.
	logSlotSize = 4 << 10
	// maxTextLength bounds the fields of an Entry that a request can choose.
	maxTextLength = 2048
)

// A device has one circular log for each class of entries, so that frequent ones never displace rare ones.
const (
	routineLog = iota
	surplusLog
	destructiveLog
	incidentLog
	logCount
)

var logSlotCounts = [logCount]uint64{routineLog: 1024, surplusLog: 1024, destructiveLog: 8192, incidentLog: 4096}

type removalLog struct {
	mutex         sync.Mutex
	nextSequences [logCount]uint64
}

func selectLog(entry *Entry) int {
	switch entry.Action {
	case ActionRefused, ActionQuarantined, ActionRebuilt:
		return incidentLog
	}
	switch entry.Reason {
	case ReasonGarbage, ReasonAbandoned, ReasonFinishedBucket, Reason(register.ReasonTombstone), Reason(register.ReasonSurplus), Reason(object.ClearPart.String()):
		return routineLog
	case ReasonSurplus:
		return surplusLog
	}
	return destructiveLog
}

// loadLog finds the highest sequence of any slot, because batches may commit out of the order of their slots.
func (d *device) loadLog() error {
	return d.iterateValues(makeKey(logHeadTag), makeKey(logHeadTag, logCount), func(key, value []byte) (bool, error) {
		body, err := removeFormatVersion(value)
		if err != nil {
			return false, err
		}
		next, _, err := msgp.ReadUint64Bytes(body)
		log := key[len(makeKey(logHeadTag))]
		d.log.nextSequences[log] = max(d.log.nextSequences[log], next)
		return true, err
	})
}

func truncateText[Text ~string](text Text) Text { return text[:min(len(text), maxTextLength)] }

// appendLog adds entries to batch, so that they are durable exactly if their removals are. It never blocks.
func (d *device) appendLog(batch *storage.Batch, entries []Entry) {
	d.encodeSlots(entries, func(log int, contents []byte) { d.log.allocateSlot(log).setContents(batch, contents) })
}

// encodeSlots calls store with the contents of each slot that entries need.
func (d *device) encodeSlots(entries []Entry, store func(log int, contents []byte)) {
	var slots [logCount][]byte
	now := d.Maps.ReferenceTime().UnixMilli()
	for index, entry := range entries {
		entry.Time, entry.Key, entry.Reason, entry.Detail = now, truncateText(entry.Key), truncateText(entry.Reason), truncateText(entry.Detail)
		if entry.Key.Kind() != catalog.KindInvalid {
			entry.Bucket = entry.Key.Bucket()
		}
		log := selectLog(&entry)
		if slots[log] == nil {
			slots[log] = append(make([]byte, 0, entry.Msgsize()+min((len(entries)-index)*entry.Msgsize(), logSlotSize)), formatVersion)
		}
		// Marshalling into memory cannot fail.
		if slots[log], _ = entry.MarshalMsg(slots[log]); len(slots[log]) >= logSlotSize {
			store(log, slots[log])
			slots[log] = nil
		}
	}
	for log, slot := range slots {
		if slot != nil {
			store(log, slot)
		}
	}
}

type logSlot struct {
	log      int
	sequence uint64
}

func (l *removalLog) allocateSlot(log int) logSlot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nextSequences[log]++
	return logSlot{log, l.nextSequences[log] - 1}
}

// isOverwritten reports whether the log has wrapped around since slot was allocated.
func (l *removalLog) isOverwritten(slot logSlot) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextSequences[slot.log]-slot.sequence > logSlotCounts[slot.log]
}

func (s logSlot) makeKey(tag byte) []byte {
	return binary.BigEndian.AppendUint32(makeKey(tag, byte(s.log)), uint32(s.sequence%logSlotCounts[s.log]))
}

func (s logSlot) setContents(batch *storage.Batch, contents []byte) {
	batch.Set(s.makeKey(logTag), contents)
	batch.Set(s.makeKey(logHeadTag), msgp.AppendUint64([]byte{formatVersion}, s.sequence+1))
}

func (d *device) commitWithLog(batch *storage.Batch, entries []Entry) error {
	d.appendLog(batch, entries)
	err := storage.CommitAndWait(d.Runtime, d.store, batch)
	if err == nil {
		d.countEntries(entries)
	}
	return err
}

// writeLog stores entries on the first device that accepts them.
func (s *Server) writeLog(entries []Entry) {
	for chunk := range slices.Chunk(entries, planSize) {
		var err error
		for _, d := range s.devices {
			if err = d.commitWithLog(&storage.Batch{UsesReserve: true}, chunk); err == nil {
				break
			}
		}
		if err != nil {
			slog.Error("no device has stored entries of the removal log", "entry_count", len(chunk), "error", err)
		}
	}
}

// Validate checks Limit and Action.
func (q *LogQuery) Validate() error {
	if q.Limit < 1 || q.Limit > MaxLogLimit {
		return rpc.Errorf(rpc.CodeInvalid, "limit=%d is outside [1, %d]", q.Limit, MaxLogLimit)
	}
	actions := []Action{ActionTrashed, ActionRemoved, ActionRestored, ActionRefused, ActionQuarantined, ActionRebuilt, ActionUnknown}
	if q.Action != "" && !slices.Contains(actions, q.Action) {
		return rpc.Errorf(rpc.CodeInvalid, "unknown action=%.64q: expected one of %v", q.Action, actions)
	}
	return nil
}

func (q *LogQuery) matchesEntry(entry *Entry) bool {
	return (q.Bucket == 0 || q.Bucket == entry.Bucket) && (q.Action == "" || q.Action == entry.Action) &&
		(q.Reason == "" || q.Reason == entry.Reason) && strings.HasPrefix(string(entry.Key), string(q.Key))
}

func selectNewest(entries []Entry, limit int) []Entry {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) })
	return slices.Delete(entries, 0, max(len(entries)-limit, 0))
}

// handleQueryLog fails only if it can read no device.
func (s *Server) handleQueryLog(_ rpc.Peer, query *LogQuery) (*entryList, error) {
	if err := query.Validate(); err != nil {
		return nil, err
	}
	var entries []Entry
	errs := make([]error, len(s.devices))
	for index, d := range s.devices {
		errs[index] = d.iterateValues(makeKey(logTag), makeKey(logTag+1), func(_, value []byte) (bool, error) {
			body, err := removeFormatVersion(value)
			for len(body) > 0 && err == nil {
				var entry Entry
				if body, err = entry.UnmarshalMsg(body); err == nil && query.matchesEntry(&entry) {
					entries = append(entries, entry)
				}
			}
			if len(entries) >= 2*MaxLogLimit {
				entries = selectNewest(entries, query.Limit)
			}
			return true, err
		})
	}
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	return &entryList{selectNewest(entries, query.Limit)}, nil
}
