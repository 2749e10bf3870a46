package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrStalled is the failure of a device whose reads or writes have made no progress for Options.StallTimeout.
var ErrStalled = errors.New("the disk does not answer")

const (
	// maxCallCount bounds the concurrent system calls of each callClass on one drive, and so the threads that a hung disk can hold.
	maxCallCount = 64
	// Drive 1 is a separate Options.IndexDirectory, whose calls do not wait behind those of Options.Directory.
	driveCount = 2
	// A call shows progress if it returns after more than Options.StallTimeout/progressDivisor, as the calls of a slow
	// disk do. A faster one may have been served from memory.
	progressDivisor = 150

	// stallCheckCount checks make up Options.StallTimeout. A pause of the process lengthens only one of them.
	stallCheckCount = 60
	// After delayCheckCount checks without progress, a callClass is delayed.
	delayCheckCount = 3
	// maxCallCheckCount bounds one call while others make progress.
	maxCallCheckCount = 8 * stallCheckCount

	// A delayed callClass admits no request beyond maxDelayedRequestCount or maxDelayedBytes.
	maxDelayedRequestCount = 512
	maxDelayedBytes        = 64 << 20

	// A callClass has a backlog for backlogTime after a call has waited over maxQueueTime for a free index.
	maxQueueTime = 50 * time.Millisecond
	backlogTime  = time.Second
	// maxSharedLookupTime is how long the lookups of one frame share the disk and the processors with new reads.
	maxSharedLookupTime = 250 * time.Millisecond
)

// callClass separates reads from writes, because either can hang alone.
type callClass uint8

const (
	readCall callClass = iota
	writeCall
	callClassCount
)

func (c callClass) String() string { return [...]string{"read", "write"}[c] }

// watchdog runs the system calls of a device, and turns a disk that hangs into one that returns errors. No system call
// can be interrupted, so each has its own goroutine, which its caller abandons once the disk is stalled.
//
// Invariant: after a stall no call starts, and no file is closed or unlocked until every abandoned call has returned.
// So a late call reaches neither a reused descriptor nor a later opening of the directory.
type watchdog struct {
	life            *lifecycle
	stallTimeout    time.Duration
	mustWait        func() bool
	observeProgress func()
	classes         [callClassCount]callTable
	// drivePrefixes holds the directory of each drive, with a final separator.
	drivePrefixes [driveCount]string
	// stalled is closed under mutex. finished is closed by finish.
	stalled, finished chan struct{}
	// checkSignal starts the checks, which pause while no call runs.
	checkSignal chan struct{}
	// readPause is nil unless new reads wait for its closing. Only the holder of index.applyMutex changes it.
	readPause atomic.Pointer[chan struct{}]
	// firstLookupAt is zero until the frame that is being applied reads a table. index.applyMutex guards it.
	firstLookupAt time.Time

	mutex        sync.Mutex
	checkCount   int
	runningCount int
	isChecking   bool
	// idle is signalled when runningCount becomes 0.
	idle           sync.Cond
	deferredCloses []func() error
}

// callTable holds the running calls of one callClass. watchdog.mutex guards calls and progressCheck.
type callTable struct {
	// freeIndexes has maxCallCount indexes of calls for each drive.
	freeIndexes [driveCount]chan int
	calls       [driveCount * maxCallCount]runningCall
	// progressCheck is the watchdog.checkCount at which a call last showed progress.
	progressCheck int
	waitingCount  atomic.Int32
	isDelayed     atomic.Bool
	// backlogEnd is nil until the first backlog.
	backlogEnd atomic.Pointer[time.Time]
}

// runningCall is zero at a free index.
type runningCall struct {
	path       string
	startTime  time.Time
	startCheck int
}

func newWatchdog(life *lifecycle, options Options) *watchdog {
	w := &watchdog{
		life: life, stallTimeout: options.StallTimeout, mustWait: options.MustWait, observeProgress: options.ObserveProgress,
		stalled: make(chan struct{}), finished: make(chan struct{}), checkSignal: make(chan struct{}, 1),
	}
	w.idle.L = &w.mutex
	for drive, directory := range [driveCount]string{options.Directory, options.IndexDirectory} {
		w.drivePrefixes[drive] = filepath.Clean(directory) + string(filepath.Separator)
		for class := range w.classes {
			w.classes[class].freeIndexes[drive] = make(chan int, maxCallCount)
			for index := range maxCallCount {
				w.classes[class].freeIndexes[drive] <- drive*maxCallCount + index
			}
		}
	}
	return w
}

// findDrive selects the longest prefix of path, because one directory may contain the other.
func (w *watchdog) findDrive(path string) (found int) {
	prefixLength := 0
	for drive, prefix := range w.drivePrefixes {
		if len(prefix) > prefixLength && strings.HasPrefix(path, prefix) {
			found, prefixLength = drive, len(prefix)
		}
	}
	return found
}

func (w *watchdog) isStalled() bool {
	select {
	case <-w.stalled:
		return true
	default:
		return false
	}
}

func (w *watchdog) isDelayed(class callClass) bool { return w.classes[class].isDelayed.Load() }

// hasBacklog reports whether calls arrive faster than they finish. Unlike isDelayed, it holds for a disk that makes progress.
func (w *watchdog) hasBacklog(class callClass) bool {
	end := w.classes[class].backlogEnd.Load()
	return end != nil && time.Until(*end) > 0
}

// pauseReadsDuringBacklog makes new reads wait for resumeReads. The lookups of a frame run in turn, and each would wait for the
// whole backlog, during which no commit finishes (journal/performance/backlog-of-a-slow-node.md). A backlog of runnable reads
// takes no index of a call, and shows only in the duration of the lookups.
func (w *watchdog) pauseReadsDuringBacklog() {
	if w.firstLookupAt.IsZero() {
		w.firstLookupAt = time.Now()
	}
	if w.readPause.Load() == nil && (w.hasBacklog(readCall) || time.Since(w.firstLookupAt) > maxSharedLookupTime) {
		w.readPause.Store(new(make(chan struct{})))
	}
}

func (w *watchdog) resumeReads() {
	w.firstLookupAt = time.Time{}
	if pause := w.readPause.Load(); pause != nil {
		w.readPause.Store(nil)
		close(*pause)
	}
}

// admitRead keeps the requests that wait for a hung disk from using up the request limits of the process. It also
// counts the uses of the index, because the readers of one block wait inside Pebble for a single system call.
func (w *watchdog) admitRead() error {
	if w.isDelayed(readCall) && (w.classes[readCall].waitingCount.Load() >= maxDelayedRequestCount ||
		w.life.useCount.Load()&^stoppedBit >= maxCallCount+maxDelayedRequestCount) {
		return fmt.Errorf("%w: read_count=%d wait for the disk", ErrOverloaded, maxDelayedRequestCount)
	}
	if pause := w.readPause.Load(); pause != nil {
		w.classes[readCall].waitingCount.Add(1)
		<-*pause
		w.classes[readCall].waitingCount.Add(-1)
	}
	return nil
}

// waitForIndex returns 0 if the disk stalls first.
func (w *watchdog) waitForIndex(table *callTable, drive int) (index int) {
	select {
	case index = <-table.freeIndexes[drive]:
		return index
	default:
	}
	table.waitingCount.Add(1)
	defer table.waitingCount.Add(-1)
	queuedAt := time.Now()
	select {
	case index = <-table.freeIndexes[drive]:
	case <-w.stalled:
	}
	if time.Since(queuedAt) > maxQueueTime {
		table.backlogEnd.Store(new(time.Now().Add(backlogTime)))
	}
	return index
}

// beginCall waits for a free index. Unless it returns ErrOffline, the caller calls endCall.
func (w *watchdog) beginCall(class callClass, path string) (index int, _ error) {
	table := &w.classes[class]
	index = w.waitForIndex(table, w.findDrive(path))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStalled() {
		return 0, ErrOffline
	}
	table.calls[index] = runningCall{path: path, startTime: time.Now(), startCheck: w.checkCount}
	w.runningCount++
	if !w.isChecking {
		w.isChecking = true
		notify(w.checkSignal)
	}
	return index, nil
}

func (w *watchdog) endCall(class callClass, index int) {
	table := &w.classes[class]
	w.mutex.Lock()
	if time.Since(table.calls[index].startTime) > w.stallTimeout/progressDivisor {
		table.progressCheck = w.checkCount
		table.isDelayed.Store(false)
		if !w.life.isOpen.Load() {
			w.observeProgress()
		}
	}
	table.calls[index] = runningCall{}
	w.runningCount--
	if w.runningCount == 0 {
		w.idle.Signal()
	}
	w.mutex.Unlock()
	table.freeIndexes[index/maxCallCount] <- index
}

// runCall returns the result of call, which it repeats after EINTR, or ErrOffline once the disk is stalled.
// call may then still run, so it must write to no memory that the caller uses.
func runCall[Result any](w *watchdog, class callClass, path string, call func() (Result, error)) (none Result, _ error) {
	index, err := w.beginCall(class, path)
	if err != nil {
		return none, err
	}
	var result Result
	returned := make(chan error, 1)
	go func() {
		var err error = syscall.EINTR
		for errors.Is(err, syscall.EINTR) {
			result, err = call()
		}
		w.endCall(class, index)
		returned <- err
	}()
	select {
	case err := <-returned:
		return result, err
	case <-w.stalled:
		return none, ErrOffline
	}
}

// runWrite is runCall for a writeCall without a result.
func (w *watchdog) runWrite(path string, call func() error) error {
	_, err := runCall(w, writeCall, path, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// runClose calls closeFile exactly once: now, or in finish if the disk is stalled.
func (w *watchdog) runClose(class callClass, path string, closeFile func() error) error {
	closeOnce := sync.OnceValue(closeFile)
	closeErr, err := runCall(w, class, path, func() (error, error) { return closeOnce(), nil })
	if err != nil {
		w.deferClose(closeOnce)
	}
	return closeErr
}

func (w *watchdog) deferClose(closeFile func() error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deferredCloses = append(w.deferredCloses, closeFile)
}

// runChecks returns after a stall or finish.
func (w *watchdog) runChecks() {
	var checkTimeout <-chan time.Time
	for !w.isStalled() {
		isChecking := true
		select {
		case <-w.finished:
			return
		case <-w.checkSignal:
		case <-checkTimeout:
			isChecking = w.checkCalls()
		}
		if isChecking {
			checkTimeout = time.After(w.stallTimeout / stallCheckCount)
		}
	}
}

// checkCalls reports whether another check must follow without a signal.
func (w *watchdog) checkCalls() (isChecking bool) {
	mayStall := w.life.isStopped() || !w.mustWait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkCount++
	for class := range callClassCount {
		table, isDelayed := &w.classes[class], false
		for _, call := range &table.calls {
			if call.startTime.IsZero() {
				continue
			}
			silentCount := w.checkCount - max(call.startCheck, table.progressCheck)
			if mayStall && (silentCount > stallCheckCount || w.checkCount-call.startCheck > maxCallCheckCount) {
				// The failure precedes the errors of the abandoned calls, so that none of them is taken for damage.
				_ = w.life.fail(fmt.Errorf("%w: operation=%v path=%q duration=%v",
					ErrStalled, class, call.path, time.Since(call.startTime).Round(time.Millisecond)))
				close(w.stalled)
				return false
			}
			isDelayed = isDelayed || silentCount >= delayCheckCount
		}
		table.isDelayed.Store(isDelayed)
	}
	w.isChecking = w.runningCount > 0
	return w.isChecking
}

// finish follows the last call of the device. It blocks while the disk hangs.
func (w *watchdog) finish() {
	w.mutex.Lock()
	for w.runningCount > 0 {
		w.idle.Wait()
	}
	deferredCloses := w.deferredCloses
	w.mutex.Unlock()
	for _, closeFile := range deferredCloses {
		_ = closeFile() // The next Open recovers as from a crash.
	}
	close(w.finished)
}
