package removal

import (
	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/storage"
)

// lossMarkerIndex follows the dropped times of the logs. Its value is the latest LostIncarnation that they cover.
const lossMarkerIndex = logCount

func setLogMarker(batch *storage.Batch, index int, value int64) {
	batch.Set(jobs.MakeKey(jobs.LogDroppedTag, byte(index)), msgp.AppendInt64([]byte{jobs.FormatVersion}, value))
}

// hasUnrecordedLoss reports whether the disk may have lost entries that its dropped times do not cover.
func (d *device) hasUnrecordedLoss(m *catalog.Map) bool {
	entry := m.FindDevice(d.ID)
	if entry == nil || entry.LostIncarnation == 0 {
		return false
	}
	recorded, err := d.readLogMarker(lossMarkerIndex)
	return err != nil || recorded != int64(entry.LostIncarnation)
}

// recordLoss makes every log incomplete up to now, once after each start with an empty, old or damaged disk.
func (d *device) recordLoss(m *catalog.Map) error {
	if !d.hasUnrecordedLoss(m) {
		return nil
	}
	batch := &storage.Batch{UsesReserve: true}
	for log := range logCount {
		setLogMarker(batch, log, d.Maps.ReferenceTime().UnixMilli())
	}
	setLogMarker(batch, lossMarkerIndex, int64(m.FindDevice(d.ID).LostIncarnation))
	return storage.CommitAndWait(d.Runtime, d.Store, batch)
}
