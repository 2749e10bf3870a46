package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/trace"
	"testing"

	"ringstore/internal/testing/testutil"
)

// openCachedFile returns the handle of a file with one byte, which is in the page cache.
func openCachedFile(t *testing.T) *fileHandle {
	file := testutil.MustSucceed(os.Create(filepath.Join(t.TempDir(), "file")))
	t.Cleanup(func() { testutil.RequireNoError(t, file.Close()) })
	testutil.MustSucceed(file.WriteString("x"))
	handle := &fileHandle{descriptor: file.Fd(), cache: &handleCache{environment: newEnvironment(Options{})}}
	if !handle.tryCachedRead(make([]byte, 1), 0) {
		t.Skip("the kernel or filesystem refuses cachestat or RWF_NOWAIT")
	}
	return handle
}

// An execution trace has the stack of each system call that notifies the scheduler, but not that of a raw one.
func TestCachedReadNotifiesScheduler(t *testing.T) {
	handle := openCachedFile(t)
	var events bytes.Buffer
	testutil.RequireNoError(t, trace.Start(&events))
	isCached := handle.tryCachedRead(make([]byte, 1), 0)
	trace.Stop()
	if isCached && !bytes.Contains(events.Bytes(), []byte("directio.ReadCached")) {
		t.Error("the trace has no system call of ReadCached, so a hung preadv2 would stop the garbage collector")
	}
}

func TestCachedReadDoesNotStartAfterStall(t *testing.T) {
	handle := openCachedFile(t)
	close(handle.cache.watchdog.stalled)
	if handle.tryCachedRead(make([]byte, 1), 0) {
		t.Error("tryCachedRead() = true, expected no system call on a stalled disk")
	}
}
