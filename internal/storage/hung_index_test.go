package storage

import (
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// Pebble reads a block once for all concurrent lookups, so the watchdog sees only one of them.
func TestLookupsOfOneHungIndexBlockAreBounded(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	testutil.RequireNoError(t, putBlob(f.Device, "stored", storedBlob))
	f.EvictBlob([]byte("stored"))
	testutil.RequireNoError(t, f.log.writeBehind())
	testutil.RequireNoError(t, f.flusher.flushBuffer())
	f.filesystem.hungCall.Store("read")
	const readCount = maxCallCount + maxDelayedRequestCount
	results := make(chan error, readCount+1)
	readHeader := func() { results <- readStoredBlob(f.Device, nil) }
	for range readCount {
		go readHeader()
	}
	f.waitUntil("all lookups wait", func() bool { return f.filesystem.hungCount.Load() > 0 && f.life.useCount.Load() >= readCount })
	f.runChecks(delayCheckCount)
	go readHeader()
	f.requireErrors(results, 1, ErrOverloaded)
	f.filesystem.resumeCalls()
	f.requireErrors(results, readCount, nil)
}
