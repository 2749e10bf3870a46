package register

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/sim"
)

// runSharedReads requires that each result was read within the interval of its call, and that no call
// takes longer than maxLatency. It returns the number of reads.
func runSharedReads(t *testing.T, callCount int, isShared bool, maxLatency time.Duration, durations ...time.Duration) (readCount int) {
	world := sim.NewWorld(1)
	defer world.Close()
	process, sharer := world.NewProcess(), readSharer{}
	isFinished := process.Run(time.Minute, func() {
		sched.ForEach(process, callCount, callCount, func(int) {
			process.Sleep(world.DrawDuration(100 * time.Millisecond))
			var own *Record
			calledAt := process.Now()
			record := sharer.shareRead(process, readIdentity{}, maxTestDelay, func() (ReadResult, bool) {
				own, readCount = &Record{WrittenAt: process.Now().UnixNano()}, readCount+1
				process.Sleep(sim.DrawElement(world, durations...))
				return ReadResult{Record: own}, isShared
			}).Record
			if latency := process.Now().Sub(calledAt); record.WrittenAt < calledAt.UnixNano() || latency > maxLatency+schedulingJitter ||
				!isShared && record != own {
				t.Errorf("call at %d has latency=%v and the result of a read at %d; is_own=%t", calledAt.UnixNano(), latency,
					record.WrittenAt, record == own)
			}
		})
	})
	if !isFinished || len(sharer.reads) > 0 {
		t.Fatalf("is_finished=%t, with %d entries left", isFinished, len(sharer.reads))
	}
	return readCount
}

const (
	maxTestDelay = 10 * time.Millisecond
	// schedulingJitter covers the random delays with which the simulation wakes tasks.
	schedulingJitter = time.Millisecond
)

func TestSharedReadStartsAfterEachCall(t *testing.T) {
	const duration = 5 * time.Millisecond
	if readCount := runSharedReads(t, 1000, true, 2*duration, duration); readCount > 22 {
		t.Errorf("read_count=%d, expected one for each %v", readCount, duration)
	}
}

func TestSlowReadDelaysOthersByMaxDelay(t *testing.T) {
	durations := []time.Duration{time.Millisecond, maxTestDelay, maxTestDelay, 4 * maxTestDelay}
	runSharedReads(t, 1000, true, maxTestDelay+slices.Max(durations), durations...)
}

func TestUnsharedResultIsReadAgain(t *testing.T) {
	if readCount := runSharedReads(t, 100, false, 3*maxTestDelay, maxTestDelay); readCount != 100 {
		t.Errorf("read_count=%d, expected one for each of 100 calls", readCount)
	}
}
