package simulation

import (
	"bytes"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

func (d *disk) isServing() bool { return d.owner.services != nil && !d.store.Status().IsOffline }

// getLastServiceTime returns the last time at which d could have confirmed a copy.
func (d *disk) getLastServiceTime() time.Time {
	if d.isServing() {
		return d.owner.world.Now()
	}
	return d.servedUntil
}

// recordServiceEnd precedes the death of the node of d, and the failure of d.
func (d *disk) recordServiceEnd() { d.servedUntil = d.getLastServiceTime() }

// listStoredCopies includes the corrupt ones, which a device confirms until it reads them.
func (f *storedFragment) listStoredCopies() deviceSet { return f.live | f.trashed | f.corrupt }

// recordCopyEnd precedes the loss or the deletion of the copy on d.
func (f *storedFragment) recordCopyEnd(d *disk) {
	if !f.listStoredCopies().contains(d.device) {
		return
	}
	if f.servedUntil == nil {
		f.servedUntil = map[ring.DeviceID]time.Time{}
	}
	f.servedUntil[d.device] = d.getLastServiceTime()
}

// checkWriteRule follows the success of a Commit that began at startedAt and was chosen at chosenAt. A copy counts only if a running
// device has held it within blob.MaxReceiptAge of that. No gateway can know of a later loss.
func (o *diskOracle) checkWriteRule(change register.Change, startedAt, chosenAt time.Time) {
	since := chosenAt.Add(-blob.MaxReceiptAge)
	for _, ref := range change.Referenced {
		o.checkRecentCopies(ref, since)
	}
	if change.Upload == nil {
		return
	}
	if change.Upload.Inline != nil {
		// Its copies are the votes for its record. It has none if a later write of the same proposal has replaced it.
		if b := o.blobs[change.Upload.Ref.ID]; b == nil || !b.wasReferenced {
			return
		}
		since = startedAt
	}
	o.checkRecentCopies(change.Upload.Ref, since)
}

func (o *diskOracle) checkRecentCopies(ref blob.Ref, since time.Time) {
	b := o.blobs[ref.ID]
	if b == nil {
		if ref.Size > 0 {
			o.reportViolation("write rule: a write has succeeded although no device has stored blob=%x", ref.ID[:4])
		}
		return
	}
	o.Counts["put.write_rule_checked"]++
	listHolders := func(f *storedFragment) (holders deviceSet) {
		for _, d := range o.devices {
			if f.listStoredCopies().contains(d.device) && !d.getLastServiceTime().Before(since) || !f.servedUntil[d.device].Before(since) {
				holders |= makeDeviceSet(d.device)
			}
		}
		return holders
	}
	for _, e := range b.extents {
		dataCount := e.countDataFragments()
		lacksData := slices.ContainsFunc(e.fragments[:dataCount], func(f storedFragment) bool { return listHolders(&f) == 0 })
		if count := e.matchCopies(listHolders); lacksData || count < dataCount+ring.MinParityCount {
			o.reportViolation("write rule: a write has succeeded with copy_count=%d lacks_data=%t on running devices: %v", count, lacksData, b)
		}
	}
}

// listPastHolders returns every device that has ever stored f.
func (f *storedFragment) listPastHolders() deviceSet {
	holders := f.listStoredCopies()
	for device := range f.servedUntil {
		holders |= makeDeviceSet(device)
	}
	return holders
}

// checkStoredContents follows the success of a PUT of contents to key. It covers the cold objects whose fragments have one block.
func (o *diskOracle) checkStoredContents(key catalog.Key, contents []byte) {
	if o.options.policy != ring.Cold || len(contents) == 0 || len(contents) > blob.MaxInlineSize {
		return
	}
	if !slices.ContainsFunc(o.getKey(key).blobs, func(b *storedBlob) bool {
		e := b.extents[0]
		return !slices.ContainsFunc(e.fragments[:ring.DataFragmentCount], func(f storedFragment) bool { return f.listPastHolders() == 0 }) &&
			bytes.HasPrefix(b.readSmallContents(), contents) &&
			e.matchCopies((*storedFragment).listPastHolders) >= ring.DataFragmentCount+ring.MinParityCount
	}) {
		o.reportViolation("write rule: a PUT of size=%d to key=%v has succeeded without its bytes in 8 data and 2 parity fragments",
			len(contents), key)
	}
}
