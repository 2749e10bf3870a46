package sched

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSystemSignalStoresOneNotificationAndMeetsEachDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal := System{}.NewSignal()
		expectWait := func(timeout time.Duration, expected bool, expectedDuration time.Duration) {
			t.Helper()
			start := time.Now()
			if isNotified := signal.Wait(start.Add(timeout)); isNotified != expected || time.Since(start) != expectedDuration {
				t.Errorf("timeout=%v: is_notified=%v after %v, expected %v after %v", timeout, isNotified, time.Since(start),
					expected, expectedDuration)
			}
		}
		signal.Notify()
		signal.Notify()
		expectWait(-time.Second, true, 0)
		expectWait(-time.Second, false, 0)
		expectWait(time.Second, false, time.Second)
		time.AfterFunc(time.Second, signal.Notify)
		expectWait(2*time.Second, true, time.Second)
		expectWait(time.Minute, false, time.Minute)
		time.AfterFunc(time.Hour, signal.Notify)
		if !signal.Wait(time.Time{}) {
			t.Error("a wait without a deadline returned false")
		}
	})
}

// BenchmarkSignal uses a new Signal for two waits with a deadline, like a quorum read.
func BenchmarkSignal(b *testing.B) {
	signals := make(chan Signal, 1)
	defer close(signals)
	go func() {
		for signal := range signals {
			signal.Notify()
		}
	}()
	b.ReportAllocs()
	deadline := time.Now().Add(time.Hour)
	for b.Loop() {
		signal := System{}.NewSignal()
		for range 2 {
			signals <- signal
			signal.Wait(deadline)
		}
	}
}
