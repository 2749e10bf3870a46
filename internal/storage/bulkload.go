package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lastLevel is the level of the index that receives tables which overlap no other.
const lastLevel = 6

// MaxLoadedBlobBytes is the size limit of a blob of a Loader, which stores blobs only in the index.
const MaxLoadedBlobBytes = 256

// ErrAlreadyFormatted means that Create has found a device in its directory.
var ErrAlreadyFormatted = errors.New("directory already holds a device")

// Create formats options.Directory as a device whose initial contents load writes. It never changes a formatted directory.
// After an error or a crash the directory is still unformatted.
func Create(options Options, load func(*Loader) error) error {
	l := directoryLock{environment: newEnvironment(options)}
	defer l.life.stop()
	isFormatted, err := l.lockDirectory()
	switch {
	case err != nil:
	case isFormatted:
		err = ErrAlreadyFormatted
	default:
		err = l.formatDirectory(load)
	}
	if err == nil {
		err = l.paths.syncDirectory(options.Directory)
	}
	if err := errors.Join(err, l.unlock()); err != nil {
		return fmt.Errorf("create device: directory=%q: %w", options.Directory, err)
	}
	return nil
}

// Loader writes the tables of a new index directly, so no byte passes through the log or a compaction. It is safe for concurrent use.
type Loader struct {
	device        *Device
	writerOptions sstable.WriterOptions

	mutex      sync.Mutex
	tablePaths []string
	maxStamp   uint64
}

// loadTables runs load, which may be nil, on the empty index of d.
func (d *Device) loadTables(load func(*Loader) error) error {
	if load == nil {
		return nil
	}
	options := d.index.buildPebbleOptions(true)
	options.EnsureDefaults()
	l := &Loader{device: d, writerOptions: options.MakeWriterOptions(lastLevel, d.index.database.TableFormat())}
	if err := load(l); err != nil || len(l.tablePaths) == 0 {
		return err
	}
	d.applier.appliedState.maxStamp = l.maxStamp
	return d.index.database.Ingest(context.Background(), l.tablePaths)
}

func (l *Loader) createTable() (*sstable.Writer, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	path := l.device.fs.PathJoin(l.device.paths.getIndexPath(), fmt.Sprintf("load-%d", len(l.tablePaths)))
	file, err := l.device.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	l.tablePaths = append(l.tablePaths, path)
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), l.writerOptions), nil
}

// WriteRun stores the batches that fill passes to addBatch, which does not retain them. A batch may only set values and put
// blobs of up to MaxLoadedBlobBytes. The keys of the blobs must ascend, and so must all other keys with the same first byte.
// The ranges of these sequences must not overlap those of another run.
func (l *Loader) WriteRun(fill func(addBatch func(*Batch) error) error) error {
	run := loaderRun{loader: l}
	err := fill(run.addBatch)
	for prefix := range run.tables {
		err = errors.Join(err, run.closeTable(byte(prefix)))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maxStamp = max(l.maxStamp, run.maxStamp)
	return err
}

type loaderRun struct {
	loader *Loader
	// tables holds the open table for each first byte of an index key.
	tables   [256]*sstable.Writer
	maxStamp uint64
	// key and entry are scratch space.
	key, entry []byte
}

func (r *loaderRun) addBatch(batch *Batch) error {
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		key, value, data := operation.Key, operation.Value, operation.Blob.Data
		isInlinePut := operation.Kind == OperationPutBlob && len(data) <= MaxLoadedBlobBytes
		if !isValidClientOperation(operation.Kind, key) || operation.Kind != OperationSet && !isInlinePut {
			return fmt.Errorf("%w: cannot load an operation of kind=%d key=%q blob_size=%d", ErrInvalid, operation.Kind, key, len(data))
		}
		if isInlinePut {
			r.key = appendBlobKey(r.key[:0], key)
			r.entry = appendBlobEntry(r.entry[:0], location{isInline: true, size: uint32(len(data))}, data, value)
			key, value, r.maxStamp = r.key, r.entry, max(r.maxStamp, operation.Blob.Stamp)
		}
		if err := r.addEntry(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (r *loaderRun) addEntry(key, value []byte) (err error) {
	if r.tables[key[0]] == nil {
		if r.tables[key[0]], err = r.loader.createTable(); err != nil {
			return err
		}
	}
	table := r.tables[key[0]]
	if err := table.Set(key, value); err != nil || table.Raw().EstimatedSize() < tableBytes {
		return err
	}
	return r.closeTable(key[0])
}

func (r *loaderRun) closeTable(prefix byte) error {
	table := r.tables[prefix]
	if table == nil {
		return nil
	}
	r.tables[prefix] = nil
	return table.Close()
}

// appendBlobEntry is the inverse of splitBlobEntry.
func appendBlobEntry(entry []byte, address location, inlineData, header []byte) []byte {
	return append(append(appendLocation(entry, address), inlineData...), header...)
}
