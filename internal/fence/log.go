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
	case ReasonGarbage, ReasonFinishedBucket, Reason(register.ReasonTombstone), Reason(register.ReasonSurplus), Reason(object.ClearPart.String()):
		return routineLog
	case ReasonSurplus:
		return surplusLog
	}
	return destructiveLog
}

func (d *device) loadLog() error {
	return d.iterateValues(makeKey(logHeadTag), makeKey(logHeadTag, logCount), func(key, value []byte) (bool, error) {
		body, err := removeFormatVersion(value)
		if err == nil {
			d.log.nextSequences[key[len(key)-1]], _, err = msgp.ReadUint64Bytes(body)
		}
		return true, err
	})
}

func truncateText[Text ~string](text Text) Text { return text[:min(len(text), maxTextLength)] }

// appendLog adds entries to batch, so that they are durable exactly if their removals are. It never blocks.
func (d *device) appendLog(batch *storage.Batch, entries []Entry) {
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
			d.log.addSlot(batch, log, slots[log])
			slots[log] = nil
		}
	}
	for log, slot := range slots {
		if slot != nil {
			d.log.addSlot(batch, log, slot)
		}
	}
}

func (l *removalLog) addSlot(batch *storage.Batch, log int, slot []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch.Set(binary.BigEndian.AppendUint32(makeKey(logTag, byte(log)), uint32(l.nextSequences[log]%logSlotCounts[log])), slot)
	l.nextSequences[log]++
	batch.Set(makeKey(logHeadTag, byte(log)), msgp.AppendUint64([]byte{formatVersion}, l.nextSequences[log]))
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
