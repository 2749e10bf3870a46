package removal

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

const (
	// A slot takes no further entry once it has logSlotSize bytes.
	logSlotSize = 4 << 10
	// maxTextLength bounds the fields of an Entry that a request can choose.
	maxTextLength = 2048
	// offsetMarker precedes the offset in the key of a slot. It sorts after the numbered slots of earlier
	// releases, which are therefore the oldest part of their log.
	offsetMarker = 0xff
	slotKeySize  = 12
)

// A device has one log for each class of entries, so that frequent ones never displace rare ones.
const (
	routineLog = iota
	surplusLog
	destructiveLog
	incidentLog
	logCount
)

// LogClasses names the logs of a device, in the order of LogPage.CompleteSince.
var LogClasses = [logCount]string{routineLog: "routine", surplusLog: "surplus", destructiveLog: "destructive", incidentLog: "incidents"}

// removalLog addresses each slot by the number of bytes that its log has received before it.
type removalLog struct {
	mutex       sync.Mutex
	nextOffsets [logCount]uint64
	// trimmedOffsets holds an offset below which each log has no slot, or 0.
	trimmedOffsets [logCount]uint64
}

func selectLog(entry *Entry) int {
	switch entry.Action {
	case ActionRefused, ActionQuarantined, ActionRebuilt:
		return incidentLog
	}
	switch entry.Reason {
	case ReasonGarbage, ReasonAbandoned, ReasonFinishedBucket,
		Reason(register.ReasonTombstone), Reason(register.ReasonSurplus), Reason(object.ClearPart.String()),
		Reason(object.ReleaseAnchor.String()):
		return routineLog
	case ReasonSurplus, Reason(object.TransitionVersion.String()):
		return surplusLog
	}
	return destructiveLog
}

func makeSlotKey(log int, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(jobs.MakeKey(jobs.LogTag, byte(log), offsetMarker), offset)
}

// parseSlotOffset returns 0 for a numbered slot.
func parseSlotOffset(key []byte) uint64 {
	if len(key) != slotKeySize {
		return 0
	}
	return binary.BigEndian.Uint64(key[slotKeySize-8:])
}

func decodeSlot(contents []byte) (entries []Entry, _ error) {
	body, err := jobs.RemoveFormatVersion(contents)
	for len(body) > 0 && err == nil {
		var entry Entry
		if body, err = entry.UnmarshalMsg(body); err == nil {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

func (d *device) loadLog() error {
	for log := range logCount {
		iterator, err := d.Store.NewIterator(jobs.MakeKey(jobs.LogTag, byte(log)), jobs.MakeKey(jobs.LogTag, byte(log+1)))
		if err != nil {
			return err
		}
		if iterator.SeekGE(jobs.MakeKey(jobs.LogTag, byte(log))) {
			d.log.trimmedOffsets[log] = parseSlotOffset(iterator.Key())
		}
		if iterator.Last() {
			d.log.nextOffsets[log] = parseSlotOffset(iterator.Key()) + uint64(slotKeySize+len(iterator.Value()))
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	return nil
}

func truncateText[Text ~string](text Text) Text { return text[:min(len(text), maxTextLength)] }

// appendLog adds entries to batch, so that they are durable exactly if their removals are. It never blocks.
func (d *device) appendLog(batch *storage.Batch, entries []Entry) {
	d.encodeSlots(entries, func(log int, contents []byte) { d.log.appendSlot(batch, log, contents) })
}

// encodeSlots calls store with the contents of each slot that entries need.
func (d *device) encodeSlots(entries []Entry, store func(log int, contents []byte)) {
	var slots [logCount][]byte
	now := d.Maps.ReferenceTime().UnixMilli()
	for index, entry := range entries {
		entry.Key, entry.Reason, entry.Detail = truncateText(entry.Key), truncateText(entry.Reason), truncateText(entry.Detail)
		if entry.Origin == 0 {
			entry.Time = now
		}
		if entry.Key.Kind() != catalog.KindInvalid {
			entry.Bucket = entry.Key.Bucket()
		}
		log := selectLog(&entry)
		if slots[log] == nil {
			slots[log] = append(make([]byte, 0, entry.Msgsize()+min((len(entries)-index)*entry.Msgsize(), logSlotSize)), jobs.FormatVersion)
		}
		// Marshalling into memory cannot fail.
		slots[log], _ = entry.MarshalMsg(slots[log])
		if len(slots[log]) >= logSlotSize {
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
	log int
	key []byte
}

func (l *removalLog) appendSlot(batch *storage.Batch, log int, contents []byte) logSlot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slot := logSlot{log: log, key: makeSlotKey(log, l.nextOffsets[log])}
	l.nextOffsets[log] += uint64(slotKeySize + len(contents))
	batch.Set(slot.key, contents)
	return slot
}

func (l *removalLog) getNextOffset(log int) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextOffsets[log]
}

func (l *removalLog) getTrimmedOffset(log int) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.trimmedOffsets[log]
}

func (l *removalLog) setTrimmedOffset(log int, offset uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.trimmedOffsets[log] = offset
}

func (d *device) commitWithLog(batch *storage.Batch, entries []Entry) error {
	d.appendLog(batch, entries)
	err := storage.CommitAndWait(d.Runtime, d.Store, batch)
	if err == nil {
		d.countEntries(entries)
	}
	return err
}

// CommitWithLog commits batch on disk, atomically with entries. It never commits on a later incarnation.
func (s *Server) CommitWithLog(disk *jobs.Disk, batch *storage.Batch, entries []Entry) error {
	if d := s.findDevice(disk); d != nil {
		return d.commitWithLog(batch, entries)
	}
	return storage.ErrOffline
}

// writeLog stores entries on the first device that accepts them.
func (s *Server) writeLog(entries []Entry) {
	for chunk := range slices.Chunk(entries, PlanSize) {
		err := errNoDevice
		for _, d := range s.devices.ListValues() {
			if err = d.commitWithLog(&storage.Batch{UsesReserve: true}, chunk); err == nil {
				break
			}
		}
		if err != nil {
			slog.Error("no device has stored entries of the removal log", "entry_count", len(chunk), "error", err)
		}
	}
}
