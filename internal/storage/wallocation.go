package storage

import (
	"time"

	"ringstore/internal/storage/directio"
)

// From format 5, a device with an Options.IndexDirectory has its write-ahead log in the directory of the index, so that no commit
// waits for a hard disk. A file in that directory is the write-ahead log, whatever the device's own directory holds.

const (
	// minWALBytes applies to a device that is smaller than walsPerDevice times tuning.walBytes.
	minWALBytes   = 256 << 10
	walsPerDevice = 16
	// With the index, the file is indexWALFactor times as large, and so is each write to a segment: about 4 MiB, which
	// takes a hard disk longer than its two seeks, and delays a read by about 35 ms.
	indexWALFactor = 4
	// walsPerIndexFilesystem leaves most of a small filesystem to the indexes of the devices that share it.
	walsPerIndexFilesystem = 64
)

func (w *writeAheadLog) belongsWithIndex() bool { return w.hasFormat5() && w.space.hasSeparateIndex() }

func (w *writeAheadLog) getLayout(isWithIndex bool) layout {
	paths := w.paths
	if isWithIndex {
		paths.directory = paths.getIndexPath()
	}
	return paths
}

func (w *writeAheadLog) getPath() string { return w.getLayout(w.isWithIndex.Load()).getPath(walName) }

func (w *writeAheadLog) locateFile() error {
	isWithIndex, err := w.paths.hasPath(w.getLayout(true).getPath(walName))
	w.isWithIndex.Store(isWithIndex)
	return err
}

func (w *writeAheadLog) selectFileBytes(isWithIndex bool) int64 {
	maxBytes, shareBytes := w.options.tuning.walBytes, w.space.measure().totalBytes/walsPerDevice
	if isWithIndex {
		maxBytes *= indexWALFactor
		usage, _ := w.fs.GetDiskUsage(w.options.IndexDirectory) // After an error, the file has minWALBytes.
		shareBytes = min(shareBytes, getUsableBytes(usage)/walsPerIndexFilesystem)
	}
	return min(maxBytes, max(directio.RoundUpToBlock(shareBytes), minWALBytes))
}

// removeFormerFile precedes the first record of a file in the directory of the index. It makes that file durable, which a killed
// process may have created, and durably removes the one that it replaces, which would hide its loss.
func (w *writeAheadLog) removeFormerFile() error {
	if !w.isWithIndex.Load() {
		return nil
	}
	if err := w.paths.syncDirectory(w.paths.getIndexPath()); err != nil {
		return err
	}
	if err := w.fs.Remove(w.paths.getPath(walName)); err != nil {
		return ignoreMissing(err)
	}
	return w.paths.syncDirectory(w.options.Directory)
}

// moveWAL empties the write-ahead log and continues it in the directory of the index, if that is due and both disks have space.
func (w *logWriter) moveWAL() error {
	if w.wal.isWithIndex.Load() || !w.wal.belongsWithIndex() || time.Since(w.moveTime) < w.options.tuning.sealDelay {
		return nil
	}
	w.moveTime = time.Now()
	if w.space.measure().getFreeBytes() <= 0 || w.space.isWriteWaiting() {
		return nil
	}
	if err := w.writeBehind(); err != nil {
		return err
	}
	w.wal.headerMutex.Lock()
	defer w.wal.headerMutex.Unlock()
	err := w.wal.switchFile(true, w.wal.header)
	if err == nil {
		err = w.wal.removeFormerFile()
	}
	if err == nil {
		return nil
	}
	// The former file may take further writes only while no recovery would ignore it.
	if exists, statErr := w.paths.hasPath(w.wal.getLayout(true).getPath(walName)); isResourceExhausted(err) && statErr == nil && !exists {
		return nil
	}
	return w.life.fail(err)
}
