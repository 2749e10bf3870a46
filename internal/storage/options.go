package storage

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

const defaultCacheBytes = 32 << 20

// Options configures Open.
type Options struct {
	// Directory holds the device.
	Directory string
	// IndexDirectory holds the index. The default is Directory.
	IndexDirectory string
	// ClusterID, DeviceID and DeviceNonce are recorded when the device is formatted and must match afterwards.
	ClusterID   string
	DeviceID    uint32
	DeviceNonce uint64
	// AllowEmpty permits formatting an empty or missing Directory.
	AllowEmpty bool
	// ReadOnly opens a stopped device or a copy without locking or changing it. An empty ClusterID
	// then accepts any identity.
	ReadOnly bool
	// CapacityBytes limits the disk space of the device, apart from its write-ahead log. Zero leaves only the filesystem's limit.
	CapacityBytes uint64
	// MemoryBytes bounds the sum of the write buffer, the caches and Device.VersionTableBytes. Zero selects DefaultMemoryBytes.
	MemoryBytes int64
	// CacheBytes, unless it is zero, sizes the block cache and the value cache regardless of MemoryBytes. A value cache with many
	// hits may double. A large index adds up to 8 times as much for its filters and index blocks.
	CacheBytes int64
	// WALBytes, unless it is zero, replaces the 8 MiB of a new write-ahead log. A new device also reserves at most a quarter of it.
	WALBytes int64
	// IndexPool, if set, is shared by the devices whose indexes may be on one filesystem.
	IndexPool *IndexPool
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// ObserveCommit, if set, receives the time to write and sync each group of batches, and its size.
	ObserveCommit func(duration time.Duration, byteCount int)
	// ObserveSequence, if set, receives Status.Sequence once during Open, and then that of each durable group of batches
	// before the group is visible. Calls are ordered.
	ObserveSequence func(sequence uint64)
	// ObserveProgress, if set, is called as Open completes disk operations, which tells a slow disk from a hung one.
	// Calls may be concurrent.
	ObserveProgress func()
	// StallTimeout, unless it is zero, is the time without progress of its reads or writes after which the open device fails with ErrStalled.
	StallTimeout time.Duration
	// MustWait, if set, postpones that failure while it returns true, but not beyond Close. It must not block.
	MustWait func() bool
	// PermitsFormat5, if set, reports whether the device may take format 5, which the previous release refuses. It is polled
	// until it returns true, and must not block.
	PermitsFormat5 func() bool

	tuning tuning
}

// tuning holds the constants that tests reduce to reach every code path with little data.
type tuning struct {
	walBytes            int64
	maxWALFrameBytes    int
	largeFrameByteRate  int
	reserveStepBytes    int64
	minSegmentBytes     int64
	minUnflushedBytes   int64
	writeBufferBytes    int64
	maxInlineBytes      int
	fileThresholdBytes  int
	containerBytes      int64
	laneAllocationBytes int64
	sealDelay           time.Duration
	maintenanceInterval time.Duration
	preparedFileTimeout time.Duration
	// Without flushesOnClose, a closed device has frames to replay.
	flushesOnClose bool
}

var defaultTuning = tuning{
	walBytes:            8 << 20,
	maxWALFrameBytes:    128 << 10,
	largeFrameByteRate:  32 << 20,
	reserveStepBytes:    1 << 20,
	minSegmentBytes:     4 << 20,
	minUnflushedBytes:   64 << 20,
	writeBufferBytes:    16 << 20,
	maxInlineBytes:      256,
	fileThresholdBytes:  512 << 10,
	containerBytes:      4<<30 - 256<<20, // The last group must end below 4 GiB, because offsets have 32 bits.
	laneAllocationBytes: 32 << 20,
	sealDelay:           time.Second,
	maintenanceInterval: 100 * time.Millisecond,
	preparedFileTimeout: time.Minute,
	flushesOnClose:      true,
}

func newEnvironment(options Options) *environment {
	options.IndexDirectory = cmp.Or(options.IndexDirectory, options.Directory)
	options.Logger = cmp.Or(options.Logger, slog.Default()).With("directory", options.Directory)
	options.tuning = cmp.Or(options.tuning, defaultTuning)
	if options.WALBytes != 0 {
		options.tuning.walBytes = directio.RoundUpToBlock(max(options.WALBytes, minWALBytes))
	}
	if options.ObserveProgress == nil {
		options.ObserveProgress = func() {}
	}
	if options.ObserveSequence == nil {
		options.ObserveSequence = func(uint64) {}
	}
	if options.MustWait == nil {
		options.MustWait = func() bool { return false }
	}
	if options.PermitsFormat5 == nil {
		options.PermitsFormat5 = func() bool { return false }
	}
	e := &environment{
		options: options,
		life:    lifecycle{logger: options.Logger, unused: make(chan struct{}, 1), stopped: make(chan struct{})},
	}
	e.disk.life, e.watchdog = &e.life, newWatchdog(&e.life, options)
	e.fs = watchedFS{FS: cmp.Or[vfs.FS](options.FS, &pinnedFS{FS: systemFS, life: &e.life}), watchdog: e.watchdog}
	e.paths = layout{fs: e.fs, directory: options.Directory, indexDirectory: options.IndexDirectory, indexName: indexDirectoryName}
	return e
}
