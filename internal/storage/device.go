package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultCacheBytes = 32 << 20
	// stoppedBit is set in Device.useCount once the device refuses new calls.
	stoppedBit = 1 << 62
)

// Errors of Open.
var (
	// ErrEmptyDirectory means that the directory holds no device and Options.AllowEmpty is false.
	ErrEmptyDirectory = errors.New("directory is empty or missing (check that its disk is mounted)")
	// ErrWrongIdentity means that the directory belongs to another cluster or device.
	ErrWrongIdentity = errors.New("directory belongs to another device")
	// ErrCorrupt means that opening the device could lose acknowledged batches.
	ErrCorrupt = errors.New("device is corrupt")
)

// Options configures Open.
type Options struct {
	// Directory holds the device.
	Directory string
	// IndexDirectory holds the index. The default is Directory.
	IndexDirectory string
	// ClusterID and DeviceID are recorded when the device is formatted and must match afterwards.
	ClusterID string
	DeviceID  uint32
	// AllowEmpty permits formatting an empty or missing Directory.
	AllowEmpty bool
	// ReadOnly opens a stopped device or a copy without locking or changing it. An empty ClusterID
	// then accepts any identity.
	ReadOnly bool
	// CapacityBytes limits the disk space of the device. Zero leaves only the filesystem's limit.
	CapacityBytes uint64
	// CacheBytes bounds each of the index's block cache and value cache, which grow with use. The
	// default is 32 MiB. A large index adds up to 10 times as much for its filters and index blocks.
	CacheBytes int64
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// ObserveCommit, if set, receives the time to write and sync each group of batches, and its size.
	ObserveCommit func(duration time.Duration, byteCount int)
	// ObserveProgress, if set, is called as Open completes disk operations, which tells a slow disk from a hung one.
	ObserveProgress func()

	tuning tuning
}

// tuning holds the constants that tests reduce to reach every code path with little data.
type tuning struct {
	minSegmentBytes     int64
	minUnflushedBytes   int64
	maxInlineBytes      int
	fileThresholdBytes  int
	sealDelay           time.Duration
	maintenanceInterval time.Duration
	preparedFileTimeout time.Duration
}

var defaultTuning = tuning{
	minSegmentBytes:     4 << 20,
	minUnflushedBytes:   64 << 20,
	maxInlineBytes:      256,
	fileThresholdBytes:  512 << 10,
	sealDelay:           time.Second,
	maintenanceInterval: 100 * time.Millisecond,
	preparedFileTimeout: time.Minute,
}

// Device is the Store on a disk: a segment log, files for large blobs, and an index over both.
type Device struct {
	options Options
	fs      vfs.FS
	// salt keys the checksums of log frames, so that the bytes of a blob cannot pass for a frame.
	salt uint64
	lock io.Closer

	index    index
	log      logWriter
	queue    commitQueue
	segments segmentTable
	files    blobFiles
	handles  handleCache
	space    spaceAccount

	// useCount counts the calls and iterators that use the index, plus stoppedBit.
	useCount atomic.Int64
	unused   chan struct{}
	isOpen   atomic.Bool
	// failure is the first error that took the device offline. Nothing is written after it is set.
	failure  atomic.Pointer[error]
	stopOnce sync.Once
	stopped  chan struct{}
	workers  sync.WaitGroup
	released chan struct{}
	// closeOnce runs the body of Close and remembers its result.
	closeOnce func() error
}

var _ Store = (*Device)(nil)

// Open opens or formats the device in options.Directory and replays the tail of its log.
func Open(options Options) (*Device, error) {
	options.IndexDirectory = cmp.Or(options.IndexDirectory, options.Directory)
	options.CacheBytes = cmp.Or(options.CacheBytes, defaultCacheBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default()).With("directory", options.Directory)
	options.tuning = cmp.Or(options.tuning, defaultTuning)
	if options.ObserveProgress == nil {
		options.ObserveProgress = func() {}
	}
	d := &Device{
		options:  options,
		fs:       cmp.Or(options.FS, vfs.Default),
		unused:   make(chan struct{}, 1),
		stopped:  make(chan struct{}),
		released: make(chan struct{}),
	}
	d.queue.changed.L = &d.queue.mutex
	d.segments.compactionSignal, d.segments.flushSignal = make(chan struct{}, 1), make(chan struct{}, 1)
	d.files.changed = make(chan struct{}, 1)
	d.index.cache.resetSlots(minCacheSlotCount, d.options.CacheBytes)
	err := d.load()
	if failure := d.getFailure(); failure != nil {
		err = failure
	}
	if err != nil {
		d.stop()
		d.releaseResources()
		return nil, fmt.Errorf("open device: directory=%q: %w", options.Directory, errors.Join(err, d.unlock()))
	}
	d.isOpen.Store(true)
	d.closeOnce = sync.OnceValue(func() error {
		d.requestSeal()
		d.stop()
		<-d.released
		return errors.Join(d.getFailure(), d.unlock())
	})
	if !options.ReadOnly {
		d.index.scheduler.enableCompactions()
		d.startCommitWorkers()
		d.workers.Go(func() { d.runMaintenance("flush index", d.segments.flushSignal, d.runFlushStep) })
		d.workers.Go(func() { d.runMaintenance("compact log", d.segments.compactionSignal, (&compactor{Device: d}).runStep) })
		d.workers.Go(d.runFileCollection)
	}
	go func() {
		<-d.stopped
		d.releaseResources()
	}()
	return d, nil
}

func (d *Device) load() error {
	if err := d.loadIdentity(); err != nil {
		return err
	}
	if err := d.openIndex(false); err != nil {
		return err
	}
	if err := d.loadIndexState(); err != nil {
		return err
	}
	if err := d.loadSegmentSizes(); err != nil {
		return err
	}
	if err := d.replayLog(); err != nil {
		return err
	}
	if d.options.ReadOnly {
		return nil
	}
	return d.loadBlobFiles()
}

// Close completes the queued batches, waits for open iterators and unlocks the directory. It
// returns the error that took the device offline, if any. Further calls return the same result.
func (d *Device) Close() error { return d.closeOnce() }

// beginUse reports whether the index is open. If so, it stays open until endUse.
func (d *Device) beginUse() bool {
	if d.useCount.Add(1)&stoppedBit != 0 {
		d.endUse()
		return false
	}
	return true
}

func (d *Device) endUse() {
	if d.useCount.Add(-1) == stoppedBit {
		notify(d.unused)
	}
}

func (d *Device) isStopped() bool { return d.useCount.Load()&stoppedBit != 0 }

func (d *Device) stop() {
	d.stopOnce.Do(func() {
		d.queue.mutex.Lock()
		d.useCount.Or(stoppedBit)
		d.queue.mutex.Unlock()
		d.queue.changed.Broadcast()
		close(d.stopped)
	})
}

// fail takes the device offline and returns ErrOffline. The caller must not hold queue.mutex.
func (d *Device) fail(cause error) error {
	if d.failure.CompareAndSwap(nil, &cause) {
		d.options.Logger.Error("device is offline", "error", cause)
	}
	d.stop()
	return ErrOffline
}

func (d *Device) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// releaseResources runs once, after stop. It keeps the directory lock.
func (d *Device) releaseResources() {
	d.workers.Wait()
	for d.useCount.Load() != stoppedBit {
		<-d.unused
	}
	if d.queue.sealTimer != nil {
		d.queue.sealTimer.Stop()
	}
	d.handles.closeAll()
	if err := errors.Join(d.log.closeSegment(), d.index.close()); err != nil {
		_ = d.fail(err) // Close reports the cause.
	}
	close(d.released)
}

func (d *Device) unlock() error {
	if d.lock == nil {
		return nil
	}
	return d.lock.Close()
}

// sleep returns false if the device stops before duration has passed.
func (d *Device) sleep(duration time.Duration) bool {
	select {
	case <-d.stopped:
		return false
	case <-time.After(duration):
		return true
	}
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
