package blob

import (
	"cmp"
	"time"

	"ringstore/internal/storage"
)

// fetchSingleBlocks completes r.blocks with one read for each block, so that copies whose corrupt blocks differ can be combined.
func (r *extentReader) fetchSingleBlocks(deadline time.Time) error {
	var combined stripe
	missing := r.fragments &^ r.blocks.collectFragments()
	for remaining := missing; remaining != 0; remaining &= remaining - 1 {
		combined.allocateFragment(remaining.findLowest(), r.getStoredSize())
	}
	for index := range divideRoundingUp(r.getStoredSize(), r.ref.Format.storedBlockSize()) {
		reader := &extentReader{
			client: r.client, partition: r.partition, owner: r.owner, ref: r.ref, locations: r.locations, priority: r.priority,
			span: span{extent: r.extent, fragments: missing, firstBlock: r.firstBlock + index, blockCount: 1},
		}
		err := reader.fetchBlocks(deadline)
		for remaining := missing; remaining != 0 && err == nil; remaining &= remaining - 1 {
			fragment := remaining.findLowest()
			copy(combined[fragment].Data[index*r.ref.Format.storedBlockSize():], reader.blocks[fragment].Data)
		}
		reader.blocks.release()
		if err != nil {
			combined.release()
			return err
		}
	}
	for ; missing != 0; missing &= missing - 1 {
		r.blocks[missing.findLowest()] = combined[missing.findLowest()]
	}
	return nil
}

// ProbeCorruptExtents reads the extents of status that have too few intact copies, and notes those
// that the intact blocks of their quarantined copies complete. Repair then rebuilds them.
func (c *Client) ProbeCorruptExtents(status *Status) {
	policy := status.getPolicy()
	for index := range status.Extents {
		extent := &status.Extents[index]
		if extent.isReadable(policy) {
			continue
		}
		header := cmp.Or(extent.header, extent.quarantinedHeader)
		if extent.quarantinedHeader == nil || len(extent.Locations) <= CountDataFragments(policy) || !c.canReadExtent(status, index, header) {
			return
		}
		extent.header, extent.isRecoverable = header, true
		status.checkBlobDigest()
	}
}

// canReadExtent reports whether a read returns the data fragments with the digests of header.
func (c *Client) canReadExtent(status *Status, extent int, header *Header) bool {
	var copies stripe
	defer copies.release()
	fragmentCount := CountDataFragments(status.getPolicy())
	if c.fetchCopies(status, extent, makeRangeSet(fragmentCount), &copies, storage.PriorityUrgent, c.makeExtentDeadline()) != nil {
		return false
	}
	for fragment := range fragmentCount {
		if header.Format.computeCopyDigest(copies[fragment].Data) != header.Digests[fragment] {
			return false
		}
	}
	return true
}
