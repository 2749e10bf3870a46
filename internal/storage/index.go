package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	memtableBytes = 16 << 20
	tableBytes    = 8 << 20

	// The device's own keys start with a zero byte. All other keys are the key-value space.
	blobKeyPrefix     = "\x00b"
	blobKeyLimit      = "\x00c"
	blobFileKeyPrefix = "\x00f"
	segmentKeyPrefix  = "\x00s"
	segmentKeyLimit   = "\x00t"
	checkpointKey     = "\x00z"

	checkpointBytes = 56
)

func isClientKey(key []byte) bool { return len(key) > 0 && key[0] != 0 }

func appendBlobKey(encoded, key []byte) []byte {
	return append(append(encoded, blobKeyPrefix...), key...)
}

func appendNumberKey(encoded []byte, prefix string, id uint64) []byte {
	return byteOrder.AppendUint64(append(encoded, prefix...), id)
}

// checkpoint is written in the same Pebble batch as the effects of each frame. Pebble has no log of
// its own here, so after a crash it holds some earlier checkpoint with exactly the effects up to it.
type checkpoint struct {
	// position and checksum identify the last applied frame.
	position logPosition
	checksum uint64
	// blobFileBytes is the size of all committed blob files, and maxBlobFileID the highest ID ever committed.
	blobFileBytes int64
	maxBlobFileID uint64
	// maxStamp is the highest PreparedBlob.Stamp ever committed.
	maxStamp uint64
	// flushedID is segmentTable.flushedID. It holds even if this checkpoint is only in the page cache.
	flushedID uint64
}

func appendCheckpoint(encoded []byte, c *checkpoint) []byte {
	for _, field := range [...]uint64{c.position.segmentID, uint64(c.position.offset), c.checksum, uint64(c.blobFileBytes), c.maxBlobFileID, c.maxStamp, c.flushedID} {
		encoded = byteOrder.AppendUint64(encoded, field)
	}
	return encoded
}

func decodeCheckpoint(encoded []byte) checkpoint {
	return checkpoint{
		position:      logPosition{segmentID: byteOrder.Uint64(encoded), offset: int64(byteOrder.Uint64(encoded[8:]))},
		checksum:      byteOrder.Uint64(encoded[16:]),
		blobFileBytes: int64(byteOrder.Uint64(encoded[24:])),
		maxBlobFileID: byteOrder.Uint64(encoded[32:]),
		maxStamp:      byteOrder.Uint64(encoded[40:]),
		flushedID:     byteOrder.Uint64(encoded[48:]),
	}
}

type index struct {
	database *pebble.DB
	// overlay holds the replayed tail of the log on a read-only device, and is never committed.
	overlay *pebble.Batch
	// reader is overlay if there is one, and database otherwise.
	reader    pebble.Reader
	sequence  atomic.Uint64
	cache     valueCache
	blocks    blockCache
	records   recordFilter
	deferred  deferredWrites
	scheduler *indexScheduler
	// applier is guarded by commitQueue.applyMutex.
	applier applier
}

func (d *Device) buildPebbleOptions(isNew bool) *pebble.Options {
	options := &pebble.Options{
		FS:                          indexFS{FS: d.fs, device: d},
		Logger:                      indexLogger{d},
		ReadOnly:                    d.options.ReadOnly,
		ErrorIfNotExists:            !isNew,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		// Pebble counts each flush twice, so four flushes share one rewrite of the base level.
		L0CompactionThreshold: 8,
		LBaseMaxBytes:         48 << 20,
		// A write that waited for a compaction would wait forever after index corruption.
		L0StopWritesThreshold:      1 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		MaxManifestFileSize:        1 << 20,
		MaxOpenFiles:               4096,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = d.handleIndexError(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.handleIndexError(info.Details) },
			FlushEnd:        func(pebble.FlushInfo) { d.segments.notifyChange() },
			TableDeleted:    func(pebble.TableDeleteInfo) { d.segments.notifyChange() },
		},
	}
	options.Experimental.LevelMultiplier = 5
	options.Experimental.L0CompactionConcurrency = 5
	options.Experimental.CompactionDebtConcurrency = 512 << 20
	// A compressed block takes about one page.
	options.Levels[0].BlockSize = 8 << 10
	// One index block per table saves a cache lookup in each level.
	options.Levels[0].IndexBlockSize = 256 << 10
	// Equal table sizes keep filter and index blocks small enough to cache.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = tableBytes
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Compression halves the index at equal CPU time. Cached blocks are not compressed.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.FileCacheShards = 2
	options.Experimental.ReadSamplingMultiplier = -1
	return options
}

func (d *Device) openIndex(isNew bool) error {
	d.index.blocks = newBlockCache(d.options.CacheBytes)
	defer d.index.blocks.cache.Unref()
	options := d.buildPebbleOptions(isNew)
	d.index.scheduler = newIndexScheduler()
	options.Cache, options.Experimental.CompactionScheduler = d.index.blocks.cache, d.index.scheduler
	d.index.deferred.isAllowed.Store(!isNew)
	database, err := pebble.Open(d.getIndexPath(), options)
	d.index.deferred.isAllowed.Store(false)
	if pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return fmt.Errorf("open index: %w", err)
	}
	d.index.database, d.index.reader = database, database
	if d.options.ReadOnly {
		d.index.overlay = database.NewIndexedBatch()
		d.index.reader = d.index.overlay
	}
	d.measureIndex()
	return nil
}

func (d *Device) measureIndex() {
	metrics := d.index.database.Metrics()
	d.space.indexBytes.Store(int64(metrics.DiskSpaceUsage()))
	d.index.blocks.fitToIndex(metrics.Total().TablesSize)
}

func (i *index) close() error {
	database := i.database
	if database == nil {
		return nil
	}
	i.database = nil
	return database.Close()
}

// loadIndexState reads the checkpoint and the live bytes of each segment.
func (d *Device) loadIndexState() error {
	encoded, err := d.index.readValue([]byte(checkpointKey))
	if err != nil {
		return err
	}
	if len(encoded) != checkpointBytes {
		return fmt.Errorf("%w: index checkpoint has length=%d, expected %d", ErrCorrupt, len(encoded), checkpointBytes)
	}
	d.index.applier.checkpoint = decodeCheckpoint(encoded)
	d.index.applier.stamps.floor = d.index.applier.checkpoint.maxStamp
	d.segments.flushedID.Store(d.index.applier.checkpoint.flushedID)
	d.space.blobFileBytes.Store(d.index.applier.checkpoint.blobFileBytes)
	return d.index.scan([]byte(segmentKeyPrefix), []byte(segmentKeyLimit), func(key, value []byte) bool {
		d.segments.addLiveBytes(byteOrder.Uint64(key[len(segmentKeyPrefix):]), int64(byteOrder.Uint64(value)))
		return true
	})
}

// readValue returns a copy of the value of key, or nil if there is none.
func (i *index) readValue(key []byte) ([]byte, error) {
	value, closer, err := i.reader.Get(key)
	if err == pebble.ErrNotFound { //nolint:errorlint // Pebble never wraps it, and misses are a hot path.
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value = append([]byte(nil), value...)
	return value, closer.Close()
}

func (i *index) scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	iterator, err := i.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
	return iterator.Close()
}

// handleIndexError takes the device offline unless err is nil or can pass by itself.
func (d *Device) handleIndexError(err error) error {
	if err == nil {
		return nil
	}
	if isResourceExhausted(err) {
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return d.fail(fmt.Errorf("index: %w", err))
}

type indexLogger struct{ device *Device }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.device.options.Logger.Warn("index error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf returns, unlike Pebble's default. indexFS discards whatever Pebble writes afterwards.
func (l indexLogger) Fatalf(format string, arguments ...any) {
	_ = l.device.handleIndexError(fmt.Errorf(format, arguments...))
}
