package removal

import (
	"fmt"
	"slices"

	"ringstore/internal/storage"
)

// logIntent holds the slots of entries that were logged before their removals, which commit on other
// devices. After a crash these entries remain.
type logIntent struct {
	device *device
	slots  []logSlot
}

// writeIntent stores entries on the first device that accepts them.
func (s *Server) writeIntent(entries []Entry) (intent *logIntent, err error) {
	err = errNoDevice
	for _, d := range s.devices.ListValues() {
		batch := &storage.Batch{UsesReserve: true}
		intent = &logIntent{device: d}
		d.encodeSlots(entries, func(log int, contents []byte) {
			intent.slots = append(intent.slots, d.log.appendSlot(batch, log, contents))
		})
		if err = storage.CommitAndWait(d.Runtime, d.Store, batch); err == nil {
			return intent, nil
		}
	}
	return nil, fmt.Errorf("log entry_count=%d before their removals: %w", len(entries), err)
}

// replaceEntries atomically replaces the entries of the intent with outcomes, in the same slots if possible.
func (i *logIntent) replaceEntries(outcomes []Entry) error {
	d, batch := i.device, &storage.Batch{UsesReserve: true}
	unused := i.slots
	d.encodeSlots(outcomes, func(log int, contents []byte) {
		if index := slices.IndexFunc(unused, func(slot logSlot) bool { return slot.log == log }); index >= 0 {
			batch.Set(unused[index].key, contents)
			unused = slices.Delete(unused, index, index+1)
		} else {
			d.log.appendSlot(batch, log, contents)
		}
	})
	for _, slot := range unused {
		batch.Delete(slot.key)
	}
	err := storage.CommitAndWait(d.Runtime, d.Store, batch)
	if err == nil {
		d.countEntries(outcomes)
	}
	return err
}
