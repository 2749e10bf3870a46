package removal

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/transport/rpc"
)

const (
	// MaxLogLimit is the limit of LogQuery.Limit.
	MaxLogLimit = 4096
	// logWindowSize is the number of bytes of a log that a query reads before it checks its Limit.
	logWindowSize = 1 << 20
)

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
		(q.Reason == "" || q.Reason == entry.Reason) && q.matchesKey(entry.Key)
}

// matchesKey attributes part and anchor keys to their object.
func (q *LogQuery) matchesKey(key catalog.Key) bool {
	return strings.HasPrefix(string(key), string(q.Key)) || key.Kind() == catalog.KindAnchor && key.ObjectKey() == q.Key
}

// mayMatchSlot spares a query the decoding of most slots.
func (q *LogQuery) mayMatchSlot(contents []byte) bool {
	// An anchor key differs from the key of its object in the first byte.
	return bytes.Contains(contents, []byte(q.Key[min(len(q.Key), 1):])) && bytes.Contains(contents, []byte(q.Action)) &&
		bytes.Contains(contents, []byte(q.Reason))
}

func selectNewest(entries []Entry, limit int) []Entry {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) })
	return slices.Delete(entries, 0, max(len(entries)-limit, 0))
}

// searchLog reads windows of log, from the newest, until no earlier slot can hold one of the newest query.Limit matches.
func (d *device) searchLog(log int, query *LogQuery) (entries []Entry, err error) {
	// No unread entry is newer than unreadTime. An adopted slot gives no such bound, because it is older than its position.
	offset, unreadTime := d.log.getNextOffset(log), int64(math.MaxInt64)
	for hasMore := true; hasMore && (len(entries) < query.Limit || entries[0].Time < unreadTime) && err == nil; offset -= logWindowSize {
		lower := makeSlotKey(log, offset-logWindowSize)
		hasMore = offset > logWindowSize && offset-logWindowSize > d.log.getTrimmedOffset(log)
		if !hasMore {
			lower = jobs.MakeKey(jobs.LogTag, byte(log))
		}
		var window []Entry
		hasBound := false
		err = d.IterateValues(lower, makeSlotKey(log, offset), func(_, contents []byte) (bool, error) {
			if hasBound && !query.mayMatchSlot(contents) {
				return true, nil
			}
			stored, err := decodeSlot(contents)
			for _, entry := range stored {
				if !hasBound && entry.Origin == 0 {
					unreadTime, hasBound = entry.Time, true
				}
				if query.matchesEntry(&entry) && (query.Origin == 0 || query.Origin == cmp.Or(entry.Origin, d.Jobs.Node)) {
					window = append(window, entry)
				}
			}
			if len(window) >= 2*MaxLogLimit {
				window = selectNewest(window, query.Limit)
			}
			return true, err
		})
		entries = selectNewest(append(window, entries...), query.Limit)
	}
	return entries, err
}

func (d *device) queryLogs(query *LogQuery) (page LogPage, err error) {
	for log := range logCount {
		entries, err := d.searchLog(log, query)
		if err != nil {
			return page, err
		}
		page.Entries = append(page.Entries, entries...)
		// This follows the search, so that it covers a concurrent drop.
		if page.CompleteSince[log], err = d.readCompleteSince(log); err != nil {
			return page, err
		}
	}
	return page, nil
}

// handleQueryLog fails only if it can read no device.
func (s *Server) handleQueryLog(_ rpc.Peer, query *LogQuery) (*LogPage, error) {
	if err := query.Validate(); err != nil {
		return nil, err
	}
	devices := s.devices.ListValues()
	if len(devices) == 0 {
		return nil, errNoDevice
	}
	pages, errs := make([]LogPage, len(devices)), make([]error, len(devices))
	sched.ForEach(s.Runtime, len(pages), len(pages), func(index int) { pages[index], errs[index] = devices[index].queryLogs(query) })
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	merged := &LogPage{}
	stoppedThrough := s.findLastTimeOfStoppedDevices(devices)
	for index, page := range pages {
		merged.Entries = selectNewest(append(merged.Entries, page.Entries...), query.Limit)
		for log, since := range page.CompleteSince {
			if errs[index] != nil {
				since = s.Maps.ReferenceTime().UnixMilli()
			}
			merged.CompleteSince[log] = max(merged.CompleteSince[log], since, stoppedThrough)
		}
	}
	return merged, nil
}

// findLastTimeOfStoppedDevices returns the time up to which the node's devices outside served may hold entries, or 0.
func (s *Server) findLastTimeOfStoppedDevices(served []*device) (lastTime int64) {
	for _, entry := range s.Maps.Current().ListNodeDevices(s.Jobs.Node) {
		switch {
		case entry.Incarnation == 0 || slices.ContainsFunc(served, func(d *device) bool { return d.ID == entry.ID }):
		case entry.IsRemoved && entry.IsOffline:
			lastTime = max(lastTime, entry.OfflineSince)
		default:
			return s.Maps.ReferenceTime().UnixMilli()
		}
	}
	return lastTime
}
