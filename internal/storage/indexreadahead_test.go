package storage

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

// sequentialOpenCounter counts the files whose reads bypass tableFile.
type sequentialOpenCounter struct {
	vfs.FS
	openCount atomic.Int64
}

func (c *sequentialOpenCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(options, vfs.SequentialReadsOption) {
		c.openCount.Add(1)
	}
	return c.FS.Open(name, options...)
}

func TestIteratorDoesNotReopenATable(t *testing.T) {
	const valueCount = 512
	filesystem := &sequentialOpenCounter{FS: vfs.Default}
	device := openDevice(t, Options{Directory: t.TempDir(), FS: filesystem, AllowEmpty: true, PermitsFormat5: permitFormat5})
	defer func() { testutil.RequireNoError(t, device.Close()) }()
	random, operations := rand.NewChaCha8([32]byte{}), make([]Operation, valueCount)
	for index := range operations {
		operations[index] = Operation{Kind: OperationSet, Key: makeNumberKey("k", uint64(index)), Value: make([]byte, 4<<10)}
		testutil.MustSucceed(random.Read(operations[index].Value))
	}
	testutil.RequireNoError(t, prepareAndCommit(device, operations...))
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	visitedCount := 0
	testutil.RequireNoError(t, device.index.scan([]byte("k"), []byte("l"), func(_, _ []byte) bool {
		visitedCount++
		return true
	}))
	if openCount := filesystem.openCount.Load(); openCount != 0 || visitedCount != valueCount {
		t.Errorf("open_count=%d visited_count=%d, expected 0 and %d", openCount, visitedCount, valueCount)
	}
}
