package versiontable

import (
	"cmp"
	"errors"
	"slices"

	"ringstore/internal/replication/version"
)

// ErrMemoryLimit means that a Table does not fit into Options.MaxBytes.
var ErrMemoryLimit = errors.New("the version tables have reached their memory limit")

// Builder completes a Table from a scan that is concurrent with commits. The scan may read each record at another time:
// Finish replays every change that has finished since NewBuilder, and the Table applies the later ones.
type Builder struct {
	table   *Table
	set     entrySet
	scanned []entry
	// table.mutex guards changes.
	changes []Change
}

// NewBuilder precedes the scan. The Table is not complete, and has no other Builder. The caller must Close the result.
func (t *Table) NewBuilder() *Builder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.builder = &Builder{table: t}
	return t.builder
}

// AddRecord adds a record that the scan has read. It fails with ErrMemoryLimit.
func (b *Builder) AddRecord(fingerprint Fingerprint, v version.Version) error {
	b.scanned = append(b.scanned, b.set.encodeEntry(fingerprint, v))
	if int64(len(b.scanned))*entryBytes > b.table.pool.FreeBytes() {
		return ErrMemoryLimit
	}
	return nil
}

// Finish follows a scan that has read each key once. It fails with ErrMemoryLimit.
func (b *Builder) Finish() error {
	set := b.set
	slices.SortFunc(b.scanned, func(x, y entry) int { return cmp.Compare(x.fingerprint, y.fingerprint) })
	set.insertChunks(0, b.scanned)
	t := b.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	set.applyChanges(b.changes)
	t.entries = &set
	t.pool.incompleteCount.Add(-1)
	t.chargePoolLocked()
	if t.entries == nil {
		return ErrMemoryLimit
	}
	return nil
}

// Close ends the recording of changes.
func (b *Builder) Close() {
	b.table.mutex.Lock()
	defer b.table.mutex.Unlock()
	b.table.builder = nil
}
