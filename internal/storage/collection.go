package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Removals are never synced: the sweep after the next start finds a file that a crash brings back.

func (f *blobFiles) queueRemovals(fileIDs []uint64) {
	if len(fileIDs) > 0 {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.removals = append(f.removals, fileIDs...)
		notify(f.changed)
	}
}

// runFileCollection removes deleted and expired blob files, and sweeps the directories of earlier
// processes once, newest first.
func (d *Device) runFileCollection() {
	unsweptIDs, err := d.listIDs(d.getPath(blobDirectoryName), "")
	unsweptIDs = slices.DeleteFunc(unsweptIDs, func(id uint64) bool { return id >= d.files.firstDirectoryID })
	slices.Sort(unsweptIDs)
	for err == nil {
		var nextExpiry time.Time
		if nextExpiry, err = d.removeGarbageFiles(); err == nil && len(unsweptIDs) > 0 {
			last := len(unsweptIDs) - 1
			if err = d.sweepDirectory(unsweptIDs[last]); err == nil {
				unsweptIDs = unsweptIDs[:last]
			} else if isResourceExhausted(err) {
				err = nil
			}
		}
		if err == nil && (!d.sleep(d.options.tuning.maintenanceInterval) || len(unsweptIDs) == 0 && !d.waitForGarbageFiles(nextExpiry)) {
			return
		}
	}
	_ = d.fail(fmt.Errorf("collect blob files: %w", err))
}

// waitForGarbageFiles returns false if the device stops. The zero nextExpiry never arrives.
func (d *Device) waitForGarbageFiles(nextExpiry time.Time) bool {
	var expired <-chan time.Time
	if !nextExpiry.IsZero() {
		expired = time.After(time.Until(nextExpiry))
	}
	select {
	case <-d.files.changed:
	case <-expired:
	case <-d.stopped:
		return false
	}
	return true
}

func (d *Device) removeGarbageFiles() (nextExpiry time.Time, err error) {
	f := &d.files
	now := time.Now()
	f.mutex.Lock()
	fileIDs := f.removals
	f.removals = nil
	// No file will be created in a directory before settledDirectoryID.
	settledDirectoryID := f.nextID / filesPerDirectory
	for fileID, file := range f.prepared {
		switch {
		case file.expiry.IsZero():
			settledDirectoryID = min(settledDirectoryID, fileID/filesPerDirectory)
		case !file.expiry.After(now):
			delete(f.prepared, fileID)
			d.space.reservedBytes.Add(-int64(file.size))
			fileIDs = append(fileIDs, fileID)
		case nextExpiry.IsZero() || file.expiry.Before(nextExpiry):
			nextExpiry = file.expiry
		}
	}
	f.mutex.Unlock()
	slices.Sort(fileIDs)
	for i, fileID := range fileIDs {
		if d.isStopped() {
			break
		}
		if err := d.removeFile(fileName{isBlobFile: true, id: fileID}); err != nil {
			return nextExpiry, err
		}
		directoryID := fileID / filesPerDirectory
		if directoryID < settledDirectoryID && (i+1 == len(fileIDs) || fileIDs[i+1]/filesPerDirectory != directoryID) {
			d.removeDirectoryIfEmpty(directoryID)
		}
	}
	return nextExpiry, nil
}

func (d *Device) removeDirectoryIfEmpty(directoryID uint64) {
	_ = d.fs.Remove(d.getBlobDirectoryPath(directoryID)) // It fails unless the directory is empty.
}

// sweepDirectory removes the files of an earlier process that the index does not name.
func (d *Device) sweepDirectory(directoryID uint64) error {
	fileIDs, err := d.listIDs(d.getBlobDirectoryPath(directoryID), "")
	if err != nil {
		return ignoreMissing(err)
	}
	isLive := map[uint64]bool{}
	lower := appendNumberKey(nil, blobFileKeyPrefix, directoryID*filesPerDirectory)
	upper := appendNumberKey(nil, blobFileKeyPrefix, (directoryID+1)*filesPerDirectory)
	err = d.index.scan(lower, upper, func(key, _ []byte) bool {
		isLive[byteOrder.Uint64(key[len(blobFileKeyPrefix):])] = true
		return true
	})
	if err != nil {
		return err
	}
	for _, fileID := range fileIDs {
		if fileID/filesPerDirectory == directoryID && !isLive[fileID] {
			err = errors.Join(err, d.removeFile(fileName{isBlobFile: true, id: fileID}))
		}
	}
	d.removeDirectoryIfEmpty(directoryID)
	return err
}
