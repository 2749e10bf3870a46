package rpc

import "fmt"

var (
	errDeadlineBeforeWrite = Errorf(CodeUnreachable, "deadline passed before the request was written")
	errDeadlineAfterWrite  = Errorf(CodeNoReply, "no reply before the deadline")
)

// call is an outstanding request of this process. Whoever removes it from its callTable calls done.
type call struct {
	method           *Descriptor
	sentAt, deadline instant
	done             func(Message, error)
	// times may be nil.
	times *ReplyTimes
	// isConnected means that the request did not wait for a dial.
	isConnected bool
	// mayBeWritten is set before the first byte of the request can reach the peer.
	mayBeWritten bool
	// callTable sets these fields.
	isUsed bool
	id     uint32
}

// minCallSlotCount is the largest size that an empty callTable keeps after a sweep.
const minCallSlotCount = 16

// callTable holds calls by ID. Its owner provides the lock. IDs are sequential, so one recurs only after billions of calls.
type callTable struct {
	// slots has a length of zero or a power of two, and is at most half full. The low bits of an ID are its index.
	slots  []call
	count  int
	lastID uint32
}

func (t *callTable) getSlot(id uint32) *call { return &t.slots[int(id)&(len(t.slots)-1)] }

func (t *callTable) add(outgoing call, maxCount int) (id uint32, err error) {
	if t.count >= maxCount {
		return 0, Errorf(CodeOverloaded, "call_count=%d is at the limit", t.count)
	}
	if 2*t.count >= len(t.slots) {
		t.resize(max(2*len(t.slots), minCallSlotCount))
	}
	for isUsed := true; isUsed; isUsed = t.getSlot(t.lastID).isUsed {
		t.lastID++
	}
	outgoing.id, outgoing.isUsed = t.lastID, true
	*t.getSlot(t.lastID) = outgoing
	t.count++
	return t.lastID, nil
}

// resize requires a multiple of the current length, under which distinct indexes stay distinct.
func (t *callTable) resize(slotCount int) {
	previous := *t
	t.slots = make([]call, slotCount)
	for outgoing := range previous.visitCalls {
		*t.getSlot(outgoing.id) = *outgoing
	}
}

// find returns nil if the call has ended. Its result is valid until the next add.
func (t *callTable) find(id uint32) *call {
	if t.count == 0 {
		return nil
	}
	if slot := t.getSlot(id); slot.isUsed && slot.id == id {
		return slot
	}
	return nil
}

func (t *callTable) remove(id uint32) (outgoing call, found bool) {
	slot := t.find(id)
	if slot == nil {
		return call{}, false
	}
	outgoing, *slot = *slot, call{}
	t.count--
	return outgoing, true
}

// visitCalls lets visit remove the call that it receives.
func (t *callTable) visitCalls(visit func(*call) bool) {
	for index := 0; index < len(t.slots) && t.count > 0; index++ {
		if t.slots[index].isUsed && !visit(&t.slots[index]) {
			return
		}
	}
}

// awaitsPromptReply reports whether any call is not a long poll.
func (t *callTable) awaitsPromptReply() bool {
	for outgoing := range t.visitCalls {
		if !outgoing.method.IsLongPoll {
			return true
		}
	}
	return false
}

// failExpired fails the calls whose deadline is not after now, and returns the earliest other deadline.
func (t *callTable) failExpired(e *Endpoint, peer Peer, now instant) instant {
	earliest := never
	for slot := range t.visitCalls {
		if slot.deadline > now {
			earliest = min(earliest, slot.deadline)
			continue
		}
		outgoing, _ := t.remove(slot.id)
		if outgoing.mayBeWritten {
			e.failCall(peer, outgoing, errDeadlineAfterWrite)
		} else {
			e.failCall(peer, outgoing, errDeadlineBeforeWrite)
		}
	}
	if t.count == 0 && len(t.slots) > minCallSlotCount {
		t.slots = nil
	}
	return earliest
}

func (t *callTable) failAll(e *Endpoint, peer Peer, cause error) {
	for outgoing := range t.visitCalls {
		code := CodeUnreachable
		if outgoing.mayBeWritten {
			code = CodeNoReply
		}
		e.failCall(peer, *outgoing, Errorf(code, "%v", cause))
	}
	t.slots, t.count = nil, 0
}

// failCall reports cause on another goroutine, so the caller may hold locks.
func (e *Endpoint) failCall(peer Peer, outgoing call, cause error) {
	e.executor.submit(jobFunc(func() {
		failedCallCounter.countError(cause)
		outgoing.done(nil, ToError(fmt.Errorf("call %s on %v: %w", outgoing.method.Name, peer, cause)))
	}))
}

// getPayload returns the zero Payload if message has none.
func getPayload(message Message) Payload {
	if carrier, isCarrier := message.(PayloadCarrier); isCarrier {
		return *carrier.PayloadField()
	}
	return Payload{}
}
