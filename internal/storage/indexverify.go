package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// verifyTables is Device.VerifyIndex.
func (i *index) verifyTables(throttle func(byteCount int) bool) error {
	if !i.life.beginUse() {
		return ErrOffline
	}
	levels, err := i.database.SSTables()
	i.life.endUse()
	if err != nil {
		return i.handleError(err)
	}
	options := i.buildPebbleOptions(false)
	options.EnsureDefaults()
	for _, table := range slices.Concat(levels...) {
		if !throttle(int(table.Size)) {
			return nil
		}
		if i.life.isStopped() {
			return ErrOffline
		}
		path := i.fs.PathJoin(i.paths.getIndexPath(), table.BackingSSTNum.String()+".sst")
		// Pebble may have compacted the table away since it was listed.
		if err := ignoreMissing(i.verifyTable(path, options.MakeReaderOptions())); err != nil {
			return i.handleError(fmt.Errorf("verify %q: %w", path, err))
		}
	}
	return nil
}

func (i *index) verifyTable(path string, options sstable.ReaderOptions) error {
	file, err := i.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
