package storage

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

// hangingFS blocks the calls with one name until resumeCalls.
type hangingFS struct {
	vfs.FS
	hungCall    atomic.Value
	hungCount   atomic.Int32
	resumed     chan struct{}
	resumeCalls func()
	// interruptCount is the number of further syncs that return EINTR.
	interruptCount atomic.Int32
	// lacksDescriptors makes reads return EMFILE, as the opening of their file would.
	lacksDescriptors atomic.Bool
}

func (f *hangingFS) enterCall(name string) {
	if f.hungCall.Load() == name {
		f.hungCount.Add(1)
		<-f.resumed
	}
}

func (f *hangingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return &hangingFile{File: file, filesystem: f}, err
}

func (f *hangingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return &hangingFile{File: file, filesystem: f}, err
}

func (f *hangingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.enterCall("write")
	return f.FS.Create(name, category)
}

func (f *hangingFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	f.enterCall("statfs")
	return f.FS.GetDiskUsage(name)
}

type hangingFile struct {
	vfs.File
	filesystem *hangingFS
}

func (*hangingFile) Fd() uintptr                 { return vfs.InvalidFd }
func (f *hangingFile) Truncate(size int64) error { return truncateFile(f.File, size) }

func (f *hangingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.filesystem.enterCall("read")
	if f.filesystem.lacksDescriptors.Load() {
		return 0, syscall.EMFILE
	}
	return f.File.ReadAt(data, offset)
}

func (f *hangingFile) SyncData() error {
	f.filesystem.enterCall("write")
	if f.filesystem.interruptCount.Add(-1) >= 0 {
		return syscall.EINTR
	}
	return f.File.SyncData()
}

// hangFixture is a device whose segment holds storedBlob. Unless stallTimeout is short, the test runs the checks of the watchdog.
type hangFixture struct {
	*Device
	t          *testing.T
	filesystem *hangingFS
}

var storedBlob = bytes.Repeat([]byte("blob"), 1000)

func newHangFixture(t *testing.T, stallTimeout time.Duration) *hangFixture {
	filesystem := &hangingFS{FS: systemFS, resumed: make(chan struct{})}
	filesystem.resumeCalls = sync.OnceFunc(func() { close(filesystem.resumed) })
	device := testutil.MustSucceed(Open(Options{Directory: t.TempDir(), AllowEmpty: true, PermitsFormat5: permitFormat5}))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "stored", storedBlob), device.log.writeBehind(), device.Close()))
	device = testutil.MustSucceed(Open(Options{
		Directory: device.options.Directory, FS: filesystem, StallTimeout: stallTimeout,
		// A delay of the real disk must not count as the injected stall.
		MustWait: func() bool { return filesystem.hungCount.Load() == 0 },
	}))
	t.Cleanup(func() {
		filesystem.resumeCalls()
		_ = device.Close()
		device.WaitUntilClosed()
	})
	return &hangFixture{Device: device, t: t, filesystem: filesystem}
}

func (f *hangFixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	testutil.WaitUntil(f.t, 20*time.Second, description, condition)
}

func (f *hangFixture) runChecks(count int) {
	for index := 0; index < count && !f.watchdog.isStalled(); index++ {
		f.watchdog.checkCalls()
	}
}

func (f *hangFixture) requireErrors(results chan error, count int, expected error) {
	f.t.Helper()
	f.waitUntil("the calls return", func() bool { return len(results) >= count })
	for range count {
		if err := <-results; !errors.Is(err, expected) || errors.Is(err, ErrBlobUnreadable) {
			f.t.Fatalf("error=%v, expected %v", err, expected)
		}
	}
}

func readStoredBlob(device *Device, data []byte) error {
	_, _, err := device.ReadBlob([]byte("stored"), 0, func(int) []byte { return data })
	return err
}

func TestBacklogFollowsLongWaitForCall(t *testing.T) {
	for waitTime, expected := range map[time.Duration]bool{maxQueueTime: false, maxQueueTime + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			w := newEnvironment(Options{StallTimeout: time.Hour}).watchdog
			for range maxCallCount {
				testutil.MustSucceed(w.beginCall(readCall, "path"))
			}
			time.AfterFunc(waitTime, func() { w.endCall(readCall, 0) })
			testutil.MustSucceed(w.beginCall(readCall, "path"))
			time.Sleep(backlogTime - 1)
			if actual := w.hasBacklog(readCall); actual != expected || w.hasBacklog(writeCall) {
				t.Errorf("wait_time=%v: has_backlog=%t, expected %t, and none of writes", waitTime, actual, expected)
			}
			time.Sleep(time.Nanosecond)
			if w.hasBacklog(readCall) {
				t.Errorf("wait_time=%v: the backlog has lasted beyond %v", waitTime, backlogTime)
			}
		})
	}
}

func TestHungReadsAreBoundedAndAnswered(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	f.filesystem.hungCall.Store("read")
	const readCount = maxCallCount + maxDelayedRequestCount
	results, data := make(chan error, readCount+1), make([]byte, readCount)
	for index := range readCount {
		go func() { results <- readStoredBlob(f.Device, data[index:][:1]) }()
	}
	f.waitUntil("all reads wait", func() bool {
		return f.filesystem.hungCount.Load()+f.watchdog.classes[readCall].waitingCount.Load() >= readCount &&
			f.handles.blockedReadCount.Load() == readCount
	})
	f.runChecks(delayCheckCount)
	if status, count := f.Status(), f.filesystem.hungCount.Load(); !status.HasDelayedReads || status.IsOffline || count > maxCallCount {
		t.Fatalf("status=%+v call_count=%d, expected delayed reads in at most %d calls", status, count, maxCallCount)
	}
	go func() { results <- readStoredBlob(f.Device, make([]byte, 1)) }()
	f.requireErrors(results, 1, ErrOverloaded)
	f.runChecks(stallCheckCount)
	f.requireErrors(results, readCount, ErrOffline)
	f.filesystem.resumeCalls()
	if err := f.Close(); !errors.Is(err, ErrStalled) {
		t.Errorf("Close() = %v, expected %v", err, ErrStalled)
	}
	f.WaitUntilClosed()
	if !bytes.Equal(data, make([]byte, readCount)) {
		t.Error("an abandoned read has written to the memory of its caller")
	}
}

func TestHungWritesAreBoundedAndAnswered(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	f.filesystem.hungCall.Store("write")
	results, queuedCount := make(chan error, 4*maxDelayedRequestCount), 0
	commitBatch := func() error {
		var batch Batch
		batch.Set([]byte("key"), []byte("value"))
		err := f.Commit(&batch, func(err error) { results <- err })
		if err == nil {
			queuedCount++
		}
		return err
	}
	prepareBlob := func(size int) {
		results <- f.PrepareBlobs(makePutBatch("large", make([]byte, size)))
	}
	testutil.RequireNoError(t, commitBatch())
	go prepareBlob(maxDelayedBytes)
	f.waitUntil("both writes hang", func() bool { return f.filesystem.hungCount.Load() >= 2 && f.writingBytes.Load() > 0 })
	f.runChecks(delayCheckCount)
	for commitBatch() == nil {
		if queuedCount > 3*maxDelayedRequestCount {
			t.Fatalf("queued_count=%d, expected a refusal", queuedCount)
		}
	}
	go prepareBlob(1 << 20)
	f.requireErrors(results, 1, ErrOverloaded)
	f.runChecks(stallCheckCount)
	f.requireErrors(results, queuedCount+1, ErrOffline)
	go func() { results <- f.Close() }()
	f.requireErrors(results, 1, ErrStalled)

	<-f.released
	// The pause lets a premature unlock happen.
	time.Sleep(100 * time.Millisecond)
	if _, err := Open(Options{Directory: f.options.Directory}); err == nil {
		t.Fatal("the directory has opened while a write of the previous opening runs")
	}
	f.filesystem.resumeCalls()
	f.WaitUntilClosed()
	reopened, data := testutil.MustSucceed(Open(Options{Directory: f.options.Directory})), make([]byte, len(storedBlob))
	defer reopened.Close()
	if err := readStoredBlob(reopened, data); err != nil || !bytes.Equal(data, storedBlob) || reopened.Status().HasLostData {
		t.Errorf("error=%v status=%+v after the disk has resumed, expected the acknowledged blob", err, reopened.Status())
	}
}

func TestHungDiskOfIdleDeviceIsFound(t *testing.T) {
	for _, name := range []string{"read", "write"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newHangFixture(t, time.Second)
			f.committer.sealTimer.Stop()
			f.filesystem.hungCall.Store(name)
			f.waitUntil("the device is offline", func() bool { return f.Status().IsOffline })
		})
	}
}

func TestStatusDoesNotWaitForHungStatfs(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	f.filesystem.hungCall.Store("statfs")
	statuses := make(chan Status, 1)
	go func() {
		for f.filesystem.hungCount.Load() == 0 {
			f.Status()
		}
		statuses <- f.Status()
	}()
	f.waitUntil("Status returns", func() bool { return len(statuses) > 0 })
	if status := <-statuses; status.IsFull {
		t.Errorf("status=%+v, expected the previous sample", status)
	}
}

func TestInterruptedSyncIsRepeated(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	f.filesystem.interruptCount.Store(3)
	testutil.RequireNoError(t, putBlob(f.Device, "other", storedBlob))
}

func TestWatchdogDistinguishesSlowFromHungDisk(t *testing.T) {
	const stallTimeout = 15 * time.Second
	for _, testCase := range []struct {
		name                        string
		callDuration, otherDuration time.Duration
		otherClass                  callClass
		isStallExpected             bool
	}{
		{"call below the timeout", 14 * time.Second, 0, readCall, false},
		{"other calls are slow", 100 * time.Second, 5 * time.Second, readCall, false},
		{"other calls are served from memory", 16 * time.Second, 0, readCall, true},
		{"only writes make progress", 16 * time.Second, time.Second, writeCall, true},
		{"one call hangs on a slow disk", 125 * time.Second, time.Second, readCall, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newEnvironment(Options{StallTimeout: stallTimeout}).watchdog
				runTimedCall := func(class callClass, duration time.Duration) error {
					_, err := runCall(w, class, "path", func() (time.Time, error) { return <-time.After(duration), nil })
					return err
				}
				go w.runChecks()
				var others sync.WaitGroup
				others.Go(func() {
					for runTimedCall(testCase.otherClass, testCase.otherDuration) == nil && w.life.sleep(time.Second) {
					}
				})
				if err := runTimedCall(readCall, testCase.callDuration); (err != nil) != testCase.isStallExpected {
					t.Errorf("error=%v, expected is_stalled=%v", err, testCase.isStallExpected)
				}
				w.life.stop()
				others.Wait()
				w.finish()
			})
		})
	}
}

func TestPauseOfProcessIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newEnvironment(Options{StallTimeout: time.Second}).watchdog
		testutil.MustSucceed(w.beginCall(readCall, "path"))
		time.Sleep(time.Hour)
		w.checkCalls()
		if w.isStalled() || w.isDelayed(readCall) {
			t.Error("the first check after a pause has counted the pause against the disk")
		}
	})
}
