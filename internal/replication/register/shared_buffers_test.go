package register

import (
	"testing"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/sched"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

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
	if record, err := (heldRecord{Version: makeVersion(1, 1)}).decode(); err == nil {
		t.Errorf("record=%+v, expected an error", record)
	}
}
