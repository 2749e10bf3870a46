package stream

import (
	"cmp"
	"encoding/binary"
	"log/slog"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// formatVersion is the first byte of a header and of a segment.
	formatVersion = 1
	// maxReadSegmentCount bounds the segments of one read.
	maxReadSegmentCount = 256
	headerName          = "h"
)

func makeHeaderKey(target catalog.TargetID) catalog.Key {
	return catalog.MakeQueueKey(target, headerName)
}

// queueStore reads and writes the records of a queue. It can write only while its ballot is the highest.
type queueStore struct {
	runtime     sched.Runtime
	coordinator register.Coordinator
	records     register.Records
	partition   ring.PartitionID
	target      catalog.TargetID
	// prefix is empty, or deferredPrefix.
	prefix string
}

func (s queueStore) makeKey(name string) catalog.Key {
	return catalog.MakeQueueKey(s.target, s.prefix+name)
}

// makeSegmentKeys returns the keys of the segments in [first, end).
func (s queueStore) makeSegmentKeys(first, end uint64) (keys []catalog.Key) {
	for number := first; number < end; number++ {
		keys = append(keys, s.makeKey(string(binary.BigEndian.AppendUint64([]byte("s"), number))))
	}
	return keys
}

// readHeader asks a quorum, because a header that the local disk has silently lost would discard the queue without a Gap.
func (s queueStore) readHeader() (h header, _ error) {
	entries, err := s.records.ReadBatch(s.partition, []catalog.Key{s.makeKey(headerName)}, register.ReadOptions{})
	if err != nil || !entries[0].Record.IsLive() {
		return h, err
	}
	encoded, err := cutFormatVersion(entries[0].Record.State.Value)
	if err == nil {
		_, err = h.UnmarshalMsg(encoded)
	}
	return h, err
}

func (s queueStore) writeHeader(h *header) error {
	// The generated encoder of a struct of plain fields cannot fail.
	value, _ := h.MarshalMsg([]byte{formatVersion})
	keys := []catalog.Key{s.makeKey(headerName)}
	return s.coordinator.Modify(keys, true, s.runtime.Now().Add(callTimeout), func(int, *register.Record) *register.State {
		return &register.State{Value: value}
	})
}

func cutFormatVersion(value []byte) ([]byte, error) {
	if len(value) == 0 || value[0] != formatVersion {
		return nil, rpc.Errorf(rpc.CodeCorrupt, "a record of the queue is missing, or has unknown format_version=%.1x", value)
	}
	return value[1:], nil
}

func (s queueStore) writeSegments(first uint64, segments []segment, mayUseReserve bool) error {
	keys := s.makeSegmentKeys(first, first+uint64(len(segments)))
	return s.coordinator.Modify(keys, mayUseReserve, s.runtime.Now().Add(callTimeout), func(index int, _ *register.Record) *register.State {
		return &register.State{Value: append([]byte{formatVersion}, segments[index].Data...)}
	})
}

// eraseSegments erases the segments in [first, end). No chosen header may name them. It also writes the
// tombstone of an absent one, which supersedes a proposal on a minority.
func (s queueStore) eraseSegments(first, end uint64) (err error) {
	for ; first < end && err == nil; first += register.MaxBatchSize {
		keys := s.makeSegmentKeys(first, min(first+register.MaxBatchSize, end))
		err = s.coordinator.Modify(keys, true, s.runtime.Now().Add(callTimeout), func(int, *register.Record) *register.State {
			return &register.State{IsTombstone: true}
		})
	}
	return err
}

// window is a prefix of a queue.
type window struct {
	events []event.Event
	end    cursor
	// hasLostSegment means that the window includes a segment that is missing or unreadable, as after a partition rebuild.
	hasLostSegment bool
}

// readWindow returns up to maxEventCount of the first events of the queue with the header h, which is not empty.
func (s queueStore) readWindow(h header, maxEventCount int) (window, error) {
	estimatedCount := uint64(maxEventCount)*(h.Tail-h.Head.Segment)/uint64(max(h.EventCount, 1)) + 1
	keys := s.makeSegmentKeys(h.Head.Segment, min(h.Tail, h.Head.Segment+min(estimatedCount, maxReadSegmentCount)))
	entries, err := s.records.ReadBatch(s.partition, keys, register.ReadOptions{})
	if err != nil {
		return window{}, err
	}
	w := window{end: h.Head}
	for _, entry := range entries {
		events, err := decodeSegment(entry.Record)
		if err != nil {
			slog.Warn("queued events are unreadable", "key", entry.Key, "error", err)
			w.hasLostSegment = true
		}
		events = events[min(w.end.Index, len(events)):]
		count := min(len(events), maxEventCount-len(w.events))
		w.events, w.end.Index = append(w.events, events[:count]...), w.end.Index+count
		if count < len(events) {
			break
		}
		w.end = cursor{Segment: w.end.Segment + 1}
	}
	return w, nil
}

func decodeSegment(record *register.Record) ([]event.Event, error) {
	data, err := cutFormatVersion(cmp.Or(record, &register.Record{}).State.Value)
	if err != nil {
		return nil, err
	}
	return decodeEvents(data)
}

func (h *header) isEmpty() bool { return h.Head.Segment == h.Tail }
