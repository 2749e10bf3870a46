package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"ringstore/internal/storage/directio"
)

// errBlobMoved means that the index no longer names the record from which a blob was read.
var errBlobMoved = fmt.Errorf("the record of the blob was freed during the read: %w", fs.ErrNotExist)

// confirmLocation follows every read of a blob from its file, and returns errBlobMoved if the read may have met a hole.
// Other files than containers keep their bytes while they are open.
func (d *Device) confirmLocation(key []byte, address location) error {
	if !address.isContainer {
		return nil
	}
	entry, err := d.index.lookUp(appendBlobKey(make([]byte, 0, stackKeyBytes), key), false)
	if err == nil && (entry == nil || decodeLocation(entry) != address) {
		return errBlobMoved
	}
	return d.index.handleError(err)
}

// repeatRead follows errBlobMoved. It fills data, which the caller has allocated for a blob of expectedSize.
func (d *Device) repeatRead(key []byte, offset int, data []byte, expectedSize int, request Request) ([]byte, int, error) {
	header, size, err := d.readBlob(key, nil, offset, func(size int) []byte {
		if size != expectedSize {
			return nil
		}
		return data
	}, request)
	if err == nil && size != expectedSize {
		return nil, 0, fmt.Errorf("%w: key=%x changed from size=%d to %d during the read", ErrOverloaded, key, expectedSize, size)
	}
	return header, size, err
}

// ReadAhead is a hint that the caller is about to read the blob under key and the others of its run. A device on a hard disk
// queues the reads of the whole run at once, so that they take one seek. It changes no result, and may block.
func ReadAhead(store Store, key []byte) {
	device, isDevice := store.(*Device)
	if isDevice && device.appender.policy == hardDiskPolicy && !device.Status().HasDelayedReads && device.life.beginUse() {
		defer device.life.endUse()
		_ = device.prefetchRun(key) // The read that follows meets the same error.
	}
}

func (d *Device) prefetchRun(key []byte) error {
	source, err := d.openBlob(key, nil, true, PriorityClient)
	if err != nil {
		return err
	}
	defer source.release()
	if !source.address.isContainer {
		return nil
	}
	run := byteRange{start: int64(source.address.runOffset), end: source.address.getEnd()}
	err = d.containers.scanRecords(source.address.id, source.address.offset, func(address location) bool {
		if address.runOffset != source.address.runOffset {
			return false
		}
		run.end = address.getEnd()
		return true
	})
	return errors.Join(err, directio.PrefetchRange(source.handle.file, run.start, run.getSize()))
}
