package storage

import (
	"errors"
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

func TestReadsWaitForLookupsOfCommitOnlyDuringBacklog(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		f := newHangFixture(t, time.Hour)
		testutil.RequireNoError(t, errors.Join(f.log.writeBehind(), f.flusher.flushBuffer()))
		f.EvictBlob([]byte("stored"))
		if hasBacklog {
			f.watchdog.classes[readCall].backlogEnd.Store(new(time.Now().Add(time.Hour)))
		}
		f.filesystem.hungCall.Store("read")
		results := make(chan error, 2)
		var batch Batch
		batch.DeleteBlob([]byte("stored"))
		testutil.RequireNoError(t, f.Commit(&batch, func(err error) { results <- err }))
		f.waitUntil("the lookup of the commit waits", func() bool { return f.filesystem.hungCount.Load() > 0 })
		go func() { results <- f.watchdog.admitRead() }()
		remainingCount := cap(results)
		if hasBacklog {
			f.waitUntil("the read waits", func() bool { return f.watchdog.classes[readCall].waitingCount.Load() == 1 })
		} else {
			f.requireErrors(results, 1, nil)
			remainingCount--
		}
		f.filesystem.resumeCalls()
		f.requireErrors(results, remainingCount, nil)
	}
}

func TestReadsContinueWhileLookupOfCommitLacksDescriptors(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	testutil.RequireNoError(t, errors.Join(f.log.writeBehind(), f.flusher.flushBuffer()))
	f.EvictBlob([]byte("stored"))
	f.watchdog.classes[readCall].backlogEnd.Store(new(time.Now().Add(time.Hour)))
	f.filesystem.hungCall.Store("read")
	results := make(chan error, 2)
	var batch Batch
	batch.DeleteBlob([]byte("stored"))
	testutil.RequireNoError(t, f.Commit(&batch, func(err error) { results <- err }))
	f.waitUntil("the lookup pauses the reads", func() bool { return f.watchdog.readPause.Load() != nil })
	go func() { results <- f.watchdog.admitRead() }()
	f.filesystem.lacksDescriptors.Store(true)
	f.filesystem.resumeCalls()
	f.requireErrors(results, 1, nil)
	f.filesystem.lacksDescriptors.Store(false)
	f.requireErrors(results, 1, nil)
}
