package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
)

const (
	// Pebble flushes a batch of more than half of memtableBytes as it is.
	memtableBytes = 256 << 10
	tableBytes    = 8 << 20
	// A compaction is due at 4 sublevels.
	maxPacedSublevelCount = 6

	// The device's own keys start with a zero byte. All other keys are the key-value space.
	blobKeyPrefix     = "\x00b"
	blobKeyLimit      = "\x00c"
	blobFileKeyPrefix = "\x00f"
	blobFileKeyLimit  = "\x00g"
	segmentKeyPrefix  = "\x00s"
	segmentKeyLimit   = "\x00t"
	appliedStateKey   = "\x00z"
)

func isClientKey(key []byte) bool { return len(key) > 0 && key[0] != 0 }

func appendBlobKey(encoded, key []byte) []byte {
	return append(append(encoded, blobKeyPrefix...), key...)
}

func makeNumberKey(prefix string, id uint64) []byte {
	return byteOrder.AppendUint64([]byte(prefix), id)
}

// index is the Pebble database of a device, with its caches.
type index struct {
	*environment
	space    *spaceAccount
	segments *segmentTable
	database *pebble.DB
	limits   memoryLimits
	// buffers is replaced only by the flusher, and its active buffer only under applyMutex.
	buffers  atomic.Pointer[bufferSet]
	sequence atomic.Uint64
	// compactionCount is the number of running compactions.
	compactionCount atomic.Int32
	// sublevelCount is the number of overlapping tables in level 0.
	sublevelCount atomic.Int32
	cache         valueCache
	blocks        blockCache
	deferred      deferredWrites
	metadata      metadataTable
	scheduler     *indexScheduler
	// applyMutex is held while a frame is applied.
	applyMutex sync.Mutex
	// measureMutex serializes measure.
	measureMutex sync.Mutex
}

func (i *index) buildPebbleOptions(isNew bool) *pebble.Options {
	targetBytes := i.space.selectTableBytes()
	options := &pebble.Options{
		FS:                          indexFS{FS: i.fs, index: i},
		Logger:                      indexLogger{index: i},
		ReadOnly:                    i.options.ReadOnly,
		ErrorIfNotExists:            !isNew,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		// Pebble counts each flush twice, so four flushes share one rewrite of the base level.
		L0CompactionThreshold: 8,
		LBaseMaxBytes:         6 * targetBytes,
		// A write that waited for a compaction would wait forever after index corruption.
		L0StopWritesThreshold:      1 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		MaxManifestFileSize:        1 << 20,
		MaxOpenFiles:               4096,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = i.handleError(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = i.handleError(info.Details) },
			CompactionBegin: func(pebble.CompactionInfo) { i.compactionCount.Add(1) },
			CompactionEnd:   i.handleCompactionEnd,
			FlushEnd:        func(pebble.FlushInfo) { i.segments.notifyChange() },
			TableDeleted:    func(pebble.TableDeleteInfo) { i.segments.notifyChange() },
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
		options.TargetFileSizes[level] = targetBytes
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Compression halves the index at equal CPU time. Cached blocks are not compressed.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// With FadviseSequential, a few nearby seeks reopen the table, and its later reads block instead of being polled.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	options.Experimental.FileCacheShards = 2
	options.Experimental.ReadSamplingMultiplier = -1
	// At the default of 0.1, the deletions of the change index make each flush rewrite the base level.
	options.Experimental.TombstoneDenseCompactionThreshold = 0.5
	return options
}

func (i *index) open(isNew bool) error {
	i.blocks = newBlockCache(i.limits.cacheBytes, i.limits.maxBlockCacheBytes)
	defer i.blocks.cache.Unref()
	options := i.buildPebbleOptions(isNew)
	i.scheduler = newIndexScheduler()
	options.Cache, options.Experimental.CompactionScheduler = i.blocks.cache, i.scheduler
	i.deferred.isAllowed.Store(!isNew)
	database, err := pebble.Open(i.paths.getIndexPath(), options)
	i.deferred.isAllowed.Store(false)
	// Pebble reports a missing or truncated table with an error of no particular type.
	if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return fmt.Errorf("open index: %w", err)
	}
	i.database = database
	i.measure()
	return nil
}

func (i *index) measure() {
	i.measureMutex.Lock()
	defer i.measureMutex.Unlock()
	metrics := i.database.Metrics()
	i.space.indexBytes.Store(int64(metrics.DiskSpaceUsage()))
	i.space.tableBytes.Store(metrics.Total().TablesSize)
	i.space.unmergedBytes.Store(metrics.Total().TablesSize - metrics.Levels[len(metrics.Levels)-1].TablesSize)
	i.blocks.fitToIndex(metrics.Total().TablesSize)
	i.sublevelCount.Store(metrics.Levels[0].Sublevels)
}

// getCompactionPriority rises as unmerged flushes make lookups slower. It also rises long before the index lacks space,
// because a compaction keeps its priority while it waits for a busy disk.
func (i *index) getCompactionPriority() Priority {
	if i.sublevelCount.Load() > maxPacedSublevelCount || i.space.measure().indexFreeBytes < maxIndexHeadroomBytes {
		return PriorityUrgent
	}
	return PriorityMaintenance
}

func (i *index) close() error {
	defer i.deferred.discard()
	database := i.database
	if database == nil {
		return nil
	}
	i.database = nil
	return database.Close()
}

// handleError takes the device offline unless err is nil or can pass by itself.
func (i *index) handleError(err error) error {
	if err == nil {
		return nil
	}
	if isResourceExhausted(err) {
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return i.life.fail(fmt.Errorf("index: %w", err))
}

type indexLogger struct{ index *index }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.index.options.Logger.Warn("index error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf returns, unlike Pebble's default. indexFS discards whatever Pebble writes afterwards.
func (l indexLogger) Fatalf(format string, arguments ...any) {
	_ = l.index.handleError(fmt.Errorf(format, arguments...))
}
