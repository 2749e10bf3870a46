package storage

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/cpu"
)

// stoppedBit is set in lifecycle.useCount once the device refuses new calls.
const stoppedBit = 1 << 62

// environment is what all parts of one device share.
type environment struct {
	options Options
	fs      vfs.FS
	paths   layout
	life    lifecycle
	disk    ioScheduler
	// runReadMutex serializes the uncached reads of runs. The kernel splits each, and a hard disk would seek between concurrent ones.
	runReadMutex sync.Mutex
	// watchdog runs every call of fs.
	watchdog *watchdog
	// salt keys the checksums of the log, so that the bytes of a blob cannot pass for a frame.
	salt uint64
	// isFormat5 is set once the identity file durably states format 5.
	isFormat5 atomic.Bool

	suspects suspectSet
}

// lifecycle tells the parts of a device whether it is open, stopped or has failed.
type lifecycle struct {
	logger *slog.Logger
	// useCount counts the calls and iterators that use the index, plus stoppedBit.
	// It has a cache line of its own, because every call reads the other fields.
	_        cpu.CacheLinePad
	useCount atomic.Int64
	_        cpu.CacheLinePad
	// hasStopped is set just before stoppedBit.
	hasStopped atomic.Bool
	unused     chan struct{}
	isOpen     atomic.Bool
	// failure is the first error that took the device offline. Nothing is written after it is set.
	failure  atomic.Pointer[error]
	stopOnce sync.Once
	stopped  chan struct{}
}

// beginUse reports whether the index is open. If so, it stays open until endUse.
func (l *lifecycle) beginUse() bool {
	if l.useCount.Add(1)&stoppedBit != 0 {
		l.endUse()
		return false
	}
	return true
}

func (l *lifecycle) endUse() {
	if l.useCount.Add(-1) == stoppedBit {
		notify(l.unused)
	}
}

// waitUntilUnused is called after stop.
func (l *lifecycle) waitUntilUnused() {
	for l.useCount.Load() != stoppedBit {
		<-l.unused
	}
}

func (l *lifecycle) isStopped() bool { return l.hasStopped.Load() }

func (l *lifecycle) stop() {
	l.stopOnce.Do(func() {
		l.hasStopped.Store(true)
		l.useCount.Or(stoppedBit)
		close(l.stopped)
	})
}

// fail takes the device offline and returns ErrOffline.
func (l *lifecycle) fail(cause error) error {
	if l.failure.CompareAndSwap(nil, &cause) {
		l.logger.Error("device is offline", "error", cause)
	}
	l.stop()
	return ErrOffline
}

func (l *lifecycle) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// sleep returns false if the device stops before duration has passed.
func (l *lifecycle) sleep(duration time.Duration) bool {
	select {
	case <-l.stopped:
		return false
	case <-time.After(duration):
		return true
	}
}

// waitForSignal returns false if the device stops first.
func (l *lifecycle) waitForSignal(signal <-chan struct{}) bool {
	select {
	case <-l.stopped:
		return false
	case <-signal:
		return true
	}
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
