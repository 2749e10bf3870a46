package removal

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/storage"
)

// The logs of a device take at most 1/logCapacityDivisor of it.
const logCapacityDivisor = 100

// logSizeDivisors holds the share of each log in the byte limit.
var logSizeDivisors = [logCount]uint64{routineLog: 2, surplusLog: 8, destructiveLog: 4, incidentLog: 8}

// logTrimmer drops the oldest slots of a device's logs, by age and by size.
type logTrimmer struct {
	*device
	nextCheckAt time.Time
}

// readSlotTime returns the time of the newest entry. Only the entries of an adopted slot differ in their time.
func readSlotTime(contents []byte) (int64, error) {
	var first Entry
	if err := jobs.DecodeValue(contents, &first); err != nil || first.Origin == 0 {
		return first.Time, err
	}
	entries, err := decodeSlot(contents)
	for _, entry := range entries {
		first.Time = max(first.Time, entry.Time)
	}
	return first.Time, err
}

func deleteSlot(batch *storage.Batch, key []byte) {
	suffix := key[len(jobs.MakeKey(jobs.LogTag)):]
	batch.Delete(jobs.MakeKey(jobs.LogTag, suffix...))
	if len(key) != slotKeySize {
		batch.Delete(jobs.MakeKey(jobs.LogHeadTag, suffix...))
	}
}

// iterateExpired visits the slots of log that are beyond a limit, oldest first, until visit returns false.
func (t *logTrimmer) iterateExpired(m *catalog.Map, log int, visit func(key []byte, slotTime int64) bool) error {
	status, nextOffset := t.Store.Status(), t.log.getNextOffset(log)
	maxSize := min(uint64(m.Settings.RemovalLogMiB)<<20, status.UsedBytes/logCapacityDivisor+status.FreeBytes/logCapacityDivisor)
	cutoff := m.TimeGaps.Subtract(t.Maps.ClusterTime(), m.Settings.RemovalLogRetention).UnixMilli()
	lower := jobs.MakeKey(jobs.LogTag, byte(log))
	if offset := t.log.getTrimmedOffset(log); offset > 0 {
		lower = makeSlotKey(log, offset)
	}
	return t.IterateValues(lower, makeSlotKey(log, nextOffset), func(key, contents []byte) (bool, error) {
		slotTime, err := readSlotTime(contents)
		isExpired := slotTime < cutoff || nextOffset-parseSlotOffset(key) > maxSize/logSizeDivisors[log]
		return err == nil && isExpired && visit(key, slotTime), err
	})
}

func (t *logTrimmer) IsDue(m *catalog.Map) (isDue bool) {
	if t.Runtime.Now().Before(t.nextCheckAt) {
		return false
	}
	if t.hasUnrecordedLoss(m) {
		return true
	}
	for log := range logCount {
		err := t.iterateExpired(m, log, func([]byte, int64) bool {
			isDue = true
			return false
		})
		if isDue || err != nil {
			return true
		}
	}
	t.nextCheckAt = t.Runtime.Now().Add(jobs.GetRetryDelay(m))
	return false
}

func (t *logTrimmer) RunStep(m *catalog.Map) (cost int, err error) {
	if err := t.recordLoss(m); err != nil {
		return 0, err
	}
	slotCount := 0
	for log := range logCount {
		count, err := t.dropSlots(m, log)
		if err != nil {
			return cost, err
		}
		slotCount, cost = max(slotCount, count), cost+count*jobs.RecordCost
	}
	if slotCount < PlanSize {
		t.nextCheckAt = t.Runtime.Now().Add(jobs.GetRetryDelay(m))
	}
	return cost, nil
}

// dropSlots drops up to PlanSize slots, atomically with the time from which log is still complete.
func (t *logTrimmer) dropSlots(m *catalog.Map, log int) (count int, err error) {
	droppedTime, err := t.readLogMarker(log)
	if err != nil {
		return 0, err
	}
	var lastOffset uint64
	batch := &storage.Batch{UsesReserve: true}
	err = t.iterateExpired(m, log, func(key []byte, slotTime int64) bool {
		deleteSlot(batch, key)
		count, droppedTime, lastOffset = count+1, max(droppedTime, slotTime), parseSlotOffset(key)
		return count < PlanSize
	})
	if err != nil || count == 0 {
		return 0, err
	}
	setLogMarker(batch, log, droppedTime)
	if err := storage.CommitAndWait(t.Runtime, storage.WithPriority(t.Store, storage.PriorityMaintenance), batch); err != nil {
		return 0, err
	}
	t.log.setTrimmedOffset(log, lastOffset)
	return count, nil
}

// readLogMarker returns the dropped time of the log at index, or the value at lossMarkerIndex.
func (d *device) readLogMarker(index int) (int64, error) {
	encoded, err := d.Store.Get(jobs.MakeKey(jobs.LogDroppedTag, byte(index)))
	if encoded == nil || err != nil {
		return 0, err
	}
	body, err := jobs.RemoveFormatVersion(encoded)
	if err != nil {
		return 0, err
	}
	value, _, err := msgp.ReadInt64Bytes(body)
	return value, err
}

// readCompleteSince returns an element of LogPage.CompleteSince.
func (d *device) readCompleteSince(log int) (since int64, err error) {
	if d.hasUnrecordedLoss(d.Maps.Current()) {
		return d.Maps.ReferenceTime().UnixMilli(), nil
	}
	// Numbered slots were circular, so nothing is known of the time before the first one.
	err = d.IterateValues(jobs.MakeKey(jobs.LogTag, byte(log)), makeSlotKey(log, 0), func(_, contents []byte) (_ bool, err error) {
		since, err = readSlotTime(contents)
		return false, err
	})
	if err != nil {
		return 0, err
	}
	droppedTime, err := d.readLogMarker(log)
	return max(since, droppedTime), err
}
