package cpuload

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"
)

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestGovernorLowersAndRestoresGOMAXPROCS(t *testing.T) {
	const maxProcessorCount = 16
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxProcessorCount))
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		RunGovernor(ctx)
		close(stopped)
	}()
	isBatching := func() bool {
		requestCount.Add(100)
		return runtime.GOMAXPROCS(0) < maxProcessorCount
	}
	waitUntil(t, "small requests lower GOMAXPROCS", isBatching)
	waitUntil(t, "large transfers restore it", func() bool {
		RecordTransfer(maxBulkByteRate)
		return !isBatching()
	})
	waitUntil(t, "small requests lower it again", isBatching)
	for _, thinkTime := range []time.Duration{0, maxThinkTime + economicalTiming.sleepTime} {
		waitUntil(t, "the think time decides on the closed-loop flag", func() bool {
			RecordClientRequest(thinkTime, time.Millisecond)
			return HasClosedLoopClients() == (thinkTime == 0)
		})
	}
	waitUntil(t, "small requests lower it once more", isBatching)
	cancel()
	<-stopped
	if count := runtime.GOMAXPROCS(0); count != maxProcessorCount {
		t.Errorf("GOMAXPROCS=%d after the end, expected %d", count, maxProcessorCount)
	}
}

func TestPollerServesDescriptorsAndYieldsToLongTasks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(heldProcessorCount))
	p := startPoller(lightTiming)
	defer p.stop()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	// The caller continues on the processor that has polled.
	waitForPoll := func() {
		time.AfterFunc(lightTiming.sleepTime, func() { _, _ = writer.Write([]byte{1}) })
		if _, err := reader.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	for index := range 50 {
		waitForPoll()
		if index%10 == 0 {
			runtime.GC()
		}
	}
	for description, current := range map[string]struct {
		maxBusyTime   time.Duration
		makesProgress bool
	}{
		"a stalled task suspends the poller": {maxBusyTime: time.Hour},
		"a long round suspends the poller":   {maxBusyTime: time.Millisecond, makesProgress: true},
	} {
		p.timing.Store(&timing{sleepTime: lightTiming.sleepTime, maxBusyTime: current.maxBusyTime})
		p.takeSuspendedTime()
		waitUntil(t, description, func() bool {
			waitForPoll()
			for start := time.Now(); time.Since(start) < 5*maxStallTime; {
				if current.makesProgress {
					RecordTransfer(1)
				}
			}
			return p.takeSuspendedTime() > 0
		})
	}
}
