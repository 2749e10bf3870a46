package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableReadBytes is the size of one read of a table, which has no read-ahead without the page cache.
const tableReadBytes = 1 << 20

func (i *index) listTables() ([]pebble.SSTableInfo, error) {
	if !i.life.beginUse() {
		return nil, ErrOffline
	}
	defer i.life.endUse()
	levels, err := i.database.SSTables()
	return slices.Concat(levels...), i.handleError(err)
}

// verifyTables is the last step of Device.VerifyIndex.
func (i *index) verifyTables(throttle func(byteCount int) bool) error {
	tables, err := i.listTables()
	if err != nil {
		return err
	}
	for _, table := range tables {
		if !throttle(int(table.Size)) {
			return nil
		}
		if i.life.isStopped() {
			return ErrOffline
		}
		path := i.getTablePath(table)
		err := i.verifyTable(path)
		// Pebble may have compacted the table away since it was listed.
		if errors.Is(err, fs.ErrNotExist) && !i.needsTable(table) {
			continue
		}
		if err != nil {
			return i.handleError(fmt.Errorf("verify %q: %w", path, err))
		}
	}
	return nil
}

// needsTable returns false once the device has stopped.
func (i *index) needsTable(table pebble.SSTableInfo) bool {
	tables, _ := i.listTables()
	return slices.ContainsFunc(tables, func(other pebble.SSTableInfo) bool { return other.BackingSSTNum == table.BackingSSTNum })
}

func (i *index) getTablePath(table pebble.SSTableInfo) string {
	return i.fs.PathJoin(i.paths.getIndexPath(), table.BackingSSTNum.String()+".sst")
}

func (i *index) verifyTable(path string) error {
	file, err := i.openUncached(path, PriorityMaintenance)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	contents := make([]byte, info.Size())
	for offset := 0; offset < len(contents); offset += tableReadBytes {
		if _, err := file.ReadAt(contents[offset:min(offset+tableReadBytes, len(contents))], int64(offset)); err != nil {
			return err
		}
	}
	reader, err := i.newTableReader(vfs.NewMemFile(contents))
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// newTableReader returns a reader without a block cache, which owns file. It closes file if it fails.
func (i *index) newTableReader(file sstable.ReadableFile) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := i.buildPebbleOptions(false)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}
