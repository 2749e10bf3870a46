package sched

import (
	"sync"
	"testing"
	"time"
)

// Each task waits for all others, so the test ends only if no blocked task delays a queued one.
func TestBlockedTasksRunConcurrently(t *testing.T) {
	for _, taskCount := range []int{1, 4 * maxIdleWorkerCount, 4 * maxIdleWorkerCount} {
		var started sync.WaitGroup
		started.Add(taskCount)
		finished := NewQueue[int](System{})
		for index := range taskCount {
			System{}.Go(func() { started.Done(); started.Wait(); finished.Push(index) })
		}
		for count := range taskCount {
			if _, found := finished.Pop(time.Now().Add(30 * time.Second)); !found {
				t.Fatalf("%d of %d tasks finished", count, taskCount)
			}
		}
	}
}

func TestReusedTimerDoesNotFireEarly(t *testing.T) {
	for range 100 {
		// The notification races with the timer, which may thus be reused with its expiry unconsumed.
		racing := System{}.NewSignal()
		go racing.Notify()
		racing.Wait(time.Now().Add(10 * time.Microsecond))
		deadline := time.Now().Add(time.Millisecond)
		if isNotified := (System{}).NewSignal().Wait(deadline); isNotified || time.Now().Before(deadline) {
			t.Fatalf("Wait returned %t, %v before its deadline", isNotified, time.Until(deadline))
		}
	}
}
