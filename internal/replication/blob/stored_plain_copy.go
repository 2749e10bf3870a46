package blob

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A device with costly seeks stores the plain copy of a small cold blob after fragment 0, under the key of that fragment. So
// it is moved, trashed and deleted with the fragment. Only probes and repair read it, and the invariants of plain_copy.go hold.

// mayHavePlainCopy reports whether a plain copy can follow the copy id.
func mayHavePlainCopy(policy ring.Policy, id CopyID) bool {
	return policy == ring.Cold && id.Extent == 0 && id.Fragment == 0
}

// hasPlainCopy reports whether size is that of the copy of h together with a plain copy.
func (h *Header) hasPlainCopy(policy ring.Policy, size int) bool {
	plainSize := getPlainCopySize(policy, h)
	return h.Fragment == 0 && plainSize > 0 && size == h.makeLayout(policy).storedSize()+plainSize
}

// preparePayload is prepareCopy for a copy that a plain copy may follow. It returns that plain copy unless b stores it.
func (b *copyBatch) preparePayload(partition ring.PartitionID, owner catalog.Key, header *Header, payload []byte) ([]byte, error) {
	stored, plain := splitPlainCopy(partition.Policy(), header, payload)
	err := b.prepareCopy(partition, owner, header, stored)
	if err != nil || len(plain) == 0 || header.Fragment != 0 || !storage.HasCostlySeeks(b.device.Store) {
		return plain, err
	}
	b.batch.Operations[len(b.batch.Operations)-1].Blob.Data = payload
	return nil, verifyPlainCopy(partition.Policy(), header, plain)
}

// findStoredPlainCopy returns the header of the fragment under key and the size of the plain copy after it, which may be 0.
func findStoredPlainCopy(view storage.Store, key []byte) (header Header, plainSize int, err error) {
	encoded, size, err := view.ReadBlob(key, 0, nil)
	if err == nil {
		header, err = decodeHeader(key, encoded)
	}
	if err == nil && header.hasPlainCopy(ring.Cold, size) {
		plainSize = getPlainCopySize(ring.Cold, &header)
	}
	return header, plainSize, err
}

// readWithOneSeek is readSmallColdCopy for a device with costly seeks. For a blob that can have a plain copy, only the holder of
// fragment 0 reads anything.
func (d *Device) readWithOneSeek(view storage.Store, partition ring.PartitionID, owner catalog.Key, id ID) (*Copy, error) {
	key := Address{Partition: partition, Owner: owner, CopyID: CopyID{Blob: id}}.StorageKey()
	header, plainSize, err := findStoredPlainCopy(view, key)
	if rpc.GetCode(err) == rpc.CodeNotFound {
		if found, err := d.findFragment(key, allFragments); !found {
			return nil, err
		}
		header, _, err = findStoredPlainCopy(view, key)
	}
	if plainSize > 0 {
		contents := make([]byte, plainSize)
		_, _, err := view.ReadBlob(key, header.makeLayout(ring.Cold).storedSize(), func(int) []byte { return contents })
		if err == nil && verifyPlainCopy(ring.Cold, &header, contents) == nil {
			return &Copy{Header: header, Data: contents, IsPlain: true}, nil
		}
	}
	isSmall := err == nil && getPlainCopySize(ring.Cold, &header) > 0
	if isSmall && header.Fragment != 0 {
		return nil, nil
	}
	fragment, err := d.readOneBlockCopy(view, ring.Cold, key)
	if fragment != nil {
		fragment.RequestsPlainCopy = isSmall
	}
	return fragment, err
}

// readWithPlainCopy fills data with the fragment under key and its plain copy, and reports whether both are intact.
func readWithPlainCopy(view storage.Store, policy ring.Policy, key, data []byte) bool {
	encoded, size, err := view.ReadBlob(key, 0, func(size int) []byte {
		if size != len(data) {
			return nil
		}
		return data
	})
	if err != nil || size != len(data) {
		return false
	}
	header, err := decodeHeader(key, encoded)
	stored, plain := splitPlainCopy(policy, &header, data)
	return err == nil && verifyPlainCopy(policy, &header, plain) == nil && verifyCopy(policy, &header, stored) == nil
}

// storeOfferedCopy adds contents to the local fragment 0 at address, if that is live. It does not wait for the commit.
func (d *Device) storeOfferedCopy(address Address, contents []byte) error {
	// With orderMutex and no pending removal, the header is that which the batch replaces. So it revives no copy.
	d.orderMutex.Lock()
	defer d.orderMutex.Unlock()
	if d.addPendingRemovals(0) > 0 {
		return nil
	}
	header, _, err := findStoredPlainCopy(d.Store, address.StorageKey())
	if err != nil || header.TrashedAt != 0 {
		return err
	}
	if err := verifyPlainCopy(ring.Cold, &header, contents); err != nil {
		return err
	}
	var fragments stripe
	defer fragments.release()
	fragments.addPlainCopy(&header, contents)
	var batch storage.Batch
	addLiveCopy(&batch, address, header, storage.PreparedBlob{Data: slices.Concat(fragments[0].Data, contents)})
	return storage.WithPriority(d.Store, storage.PriorityMaintenance).Commit(&batch, func(error) {})
}

// addPlainCopy gives s the data fragments that it lacks, from the verified plain copy of header.
func (s *stripe) addPlainCopy(header *Header, contents []byte) {
	payloadSize, missing := len(contents)/ring.DataFragmentCount, dataFragments&^s.collectFragments()
	for fragment := range ring.DataFragmentCount {
		if missing.contains(fragment) {
			copy(s.allocateFragment(fragment, payloadSize+checksumSize), contents[fragment*payloadSize:][:payloadSize])
		}
	}
	s.writeChecksums(header.Format, header.CopyID(), missing, 0)
}

// appendPlainCopy requires all data fragments.
func (s *stripe) appendPlainCopy(payload []byte) []byte {
	for _, fragment := range s[:ring.DataFragmentCount] {
		payload = append(payload, fragment.Data[:len(fragment.Data)-checksumSize]...)
	}
	return payload
}

// getPlainCopySize returns the size of the plain copy that may travel with the copy of t, or 0.
func (t transfer) getPlainCopySize() int {
	if t.fragment != 0 {
		return 0
	}
	return getPlainCopySize(t.status.getPolicy(), t.status.Extents[t.extent].header)
}

// findPlainCopySource returns a device from which one read yields all data fragments, or 0.
func (r *extentRepair) findPlainCopySource(excluded ring.List) ring.DeviceID {
	for _, location := range r.status.Extents[r.extent].Locations {
		if location.hasPlainCopy && !location.IsCorrupt && !slices.Contains(excluded, location.Device) {
			return location.Device
		}
	}
	return 0
}
