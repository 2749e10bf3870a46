package storage

import (
	"fmt"
	"io/fs"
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

// findRun returns the range of the run of a blob if a hard disk holds one, or else an empty range.
func (d *Device) findRun(address location) (run byteRange) {
	if !address.isContainer || d.appender.policy != hardDiskPolicy {
		return run
	}
	// An error only shortens the range, and confirmLocation reports a failed index.
	_ = d.containers.scanRecords(address.id, address.offset, func(next location) bool {
		if next.runOffset == address.runOffset {
			run = byteRange{start: int64(address.runOffset), end: next.getEnd()}
		}
		return next.runOffset == address.runOffset
	})
	return run
}
