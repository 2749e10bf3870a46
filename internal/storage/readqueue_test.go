package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const seekTime = 7 * time.Millisecond

// newQueuedDisk returns a queue, and a function that reads through it from a disk with one actuator, in virtual time.
func newQueuedDisk() (*readQueue, func(Request) error) {
	queue, w, actuator := &readQueue{}, newEnvironment(Options{}).watchdog, make(chan struct{}, 1)
	runRead := func(request Request) error {
		if err := queue.beginRead(w, request); err != nil {
			return err
		}
		defer queue.endRead()
		actuator <- struct{}{}
		time.Sleep(seekTime)
		<-actuator
		return nil
	}
	for range 100 {
		_ = runRead(Request{}) // Nothing cancels it.
	}
	return queue, runRead
}

func TestReadQueueServesTenantsInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, runRead := newQueuedDisk()
		var tasks sync.WaitGroup
		for range 300 {
			tasks.Go(func() { _ = runRead(Request{Tenant: 1}) })
		}
		synctest.Wait()
		start := time.Now()
		err := runRead(Request{Tenant: 2})
		if latency := time.Since(start); err != nil || latency > diskQueueTime+3*seekTime {
			t.Errorf("latency=%v error=%v, expected to wait for the disk's queue and one further read", latency, err)
		}
		tasks.Wait()
	})
}

func TestReadQueueCancelsOnlyWaitingReadsOfRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 100
		queue, runRead := newQueuedDisk()
		var tasks sync.WaitGroup
		var cancelledCounts [3]atomic.Int32
		for requestID := uint64(1); requestID <= 2; requestID++ {
			for range readCount {
				tasks.Go(func() {
					if errors.Is(runRead(Request{ID: requestID}), ErrOverloaded) {
						cancelledCounts[requestID].Add(1)
					}
				})
			}
			synctest.Wait()
		}
		queue.cancelReads(1)
		tasks.Wait()
		expectedCount := readCount - int32(diskQueueTime/seekTime) - 1
		if count, otherCount := cancelledCounts[1].Load(), cancelledCounts[2].Load(); count != expectedCount || otherCount != 0 {
			t.Errorf("cancelled_count=%d other_count=%d, expected %d and 0", count, otherCount, expectedCount)
		}
	})
}

func TestCancelledReadIsNoEvidenceOfDamage(t *testing.T) {
	f := newHangFixture(t, time.Hour)
	f.filesystem.hungCall.Store("read")
	results := make(chan error, maxCallCount+1)
	for range cap(results) {
		go func() {
			_, _, err := WithRequest(f.Device, Request{ID: 1}).ReadBlob([]byte("stored"), 0, func(int) []byte { return make([]byte, 1) })
			results <- err
		}()
	}
	f.waitUntil("a read is cancelled", func() bool {
		CancelReads(f.Device, 1)
		return len(results) > 0
	})
	f.requireErrors(results, 1, ErrOverloaded)
	f.filesystem.resumeCalls()
}

func TestIndexDirectoryHasItsOwnCallSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newEnvironment(Options{Directory: "/disk", IndexDirectory: "/flash"}).watchdog
		var tasks sync.WaitGroup
		for range 2 * maxCallCount {
			tasks.Go(func() {
				_, _ = runCall(w, readCall, "/disk/log/1", func() (time.Time, error) { return <-time.After(time.Second), nil })
			})
		}
		synctest.Wait()
		start := time.Now()
		delay, err := runCall(w, readCall, "/flash/index/1.sst", func() (time.Duration, error) { return time.Since(start), nil })
		if delay != 0 || err != nil {
			t.Errorf("delay=%v error=%v, expected an immediate call", delay, err)
		}
		tasks.Wait()
	})
}
