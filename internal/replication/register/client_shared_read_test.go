package register

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/sched"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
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
	t.Parallel()
	const duration = 5 * time.Millisecond
	if readCount := runSharedReads(t, 1000, true, 2*duration, duration); readCount > 22 {
		t.Errorf("read_count=%d, expected one for each %v", readCount, duration)
	}
}

func TestSlowReadDelaysOthersByMaxDelay(t *testing.T) {
	t.Parallel()
	durations := []time.Duration{time.Millisecond, maxTestDelay, maxTestDelay, 4 * maxTestDelay}
	runSharedReads(t, 1000, true, maxTestDelay+slices.Max(durations), durations...)
}

func TestUnsharedResultIsReadAgain(t *testing.T) {
	t.Parallel()
	if readCount := runSharedReads(t, 100, false, 3*maxTestDelay, maxTestDelay); readCount != 100 {
		t.Errorf("read_count=%d, expected one for each of 100 calls", readCount)
	}
}

// hasReference consumes one reference to b, if it has any.
func hasReference(b *buffer.Buffer) (found bool) {
	defer func() { found = recover() == nil }()
	b.Release()
	return true
}

// newTestBuffer returns a buffer with one reference that never enters a pool.
func newTestBuffer() *buffer.Buffer {
	const unpooledSize = 17 << 20
	b := buffer.Get(unpooledSize)
	b.Data = nil
	return b
}

func TestEachSharingReaderHoldsOneReference(t *testing.T) {
	t.Parallel()
	const callCount = 40
	for _, isShared := range []bool{true, false} {
		world := sim.NewWorld(1)
		process, sharer := world.NewProcess(), readSharer{}
		var buffers buffer.List
		process.Run(time.Minute, func() {
			sched.ForEach(process, callCount, callCount, func(int) {
				process.Sleep(world.DrawDuration(20 * time.Millisecond))
				result := sharer.shareRead(process, readIdentity{}, maxTestDelay, func() (ReadResult, bool) {
					owner := newTestBuffer()
					buffers = append(buffers, owner)
					process.Sleep(5 * time.Millisecond)
					return ReadResult{Buffers: buffer.List{owner}}, isShared
				})
				if !hasReference(result.Buffers[0]) {
					t.Errorf("is_shared=%t: a reader has received a released buffer", isShared)
				}
			})
		})
		world.Close()
		if (len(buffers) < callCount) != isShared {
			t.Errorf("is_shared=%t: read_count=%d for call_count=%d", isShared, len(buffers), callCount)
		}
		for _, b := range buffers {
			if hasReference(b) {
				t.Errorf("is_shared=%t: a buffer has a reference after all readers have released it", isShared)
			}
		}
	}
}

func TestResultKeepsOnlyCopiesOfItsBlob(t *testing.T) {
	t.Parallel()
	id, kept, dropped := blob.ID{1}, newTestBuffer(), newTestBuffer()
	result := ReadResult{Record: &Record{State: State{ProbeBlob: &id}}}
	result.takeCopy(probedCopy{Copy: &blob.Copy{Header: blob.Header{ID: blob.ID{2}}}, Payload: rpc.Payload{Data: []byte{2}, Owner: dropped}})
	result.takeCopy(probedCopy{Copy: &blob.Copy{Header: blob.Header{ID: id}}, Payload: rpc.Payload{Data: []byte{1}, Owner: kept}})
	if len(result.Copies) != 1 || result.Copies[0].Data[0] != 1 || hasReference(dropped) {
		t.Fatalf("copies=%+v, expected only blob=%x, and the other buffer to be released", result.Copies, id)
	}
	if len(result.Buffers) != 1 || result.Buffers[0] != kept || !hasReference(kept) {
		t.Errorf("buffers=%v, expected a reference to the buffer of the copy", result.Buffers)
	}
}

func TestVersionWithoutRecordIsNotAbsent(t *testing.T) {
	t.Parallel()
	if record, err := (heldRecord{Version: makeVersion(1, 1)}).decode(); err == nil {
		t.Errorf("record=%+v, expected an error", record)
	}
}
