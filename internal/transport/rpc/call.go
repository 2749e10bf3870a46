package rpc

import "fmt"

var (
	errDeadlineBeforeWrite = Errorf(CodeUnreachable, "deadline passed before the request was written")
	errDeadlineAfterWrite  = Errorf(CodeNoReply, "no reply before the deadline")
)

// call is an outstanding request of this process. Whoever removes it from its callTable calls done.
type call struct {
	method   *Descriptor
	deadline instant
	done     func(Message, error)
	// mayBeWritten is set before the first byte of the request can reach the peer.
	mayBeWritten bool
}

// callTable holds calls by ID. Its owner provides the lock.
type callTable struct {
	calls  map[uint32]call
	lastID uint32
}

func (t *callTable) add(outgoing call, maxCount int) (id uint32, err error) {
	if len(t.calls) >= maxCount {
		return 0, Errorf(CodeOverloaded, "call_count=%d is at the limit", len(t.calls))
	}
	if t.calls == nil {
		t.calls = map[uint32]call{}
	}
	for isUsed := true; isUsed; _, isUsed = t.calls[t.lastID] {
		t.lastID++
	}
	t.calls[t.lastID] = outgoing
	return t.lastID, nil
}

func (t *callTable) remove(id uint32) (call, bool) {
	outgoing, found := t.calls[id]
	delete(t.calls, id)
	return outgoing, found
}

// awaitsPromptReply reports whether any call is not a long poll.
func (t *callTable) awaitsPromptReply() bool {
	for _, outgoing := range t.calls {
		if !outgoing.method.IsLongPoll {
			return true
		}
	}
	return false
}

// failExpired fails the calls whose deadline is not after now, and returns the earliest other deadline.
func (t *callTable) failExpired(e *Endpoint, peer Peer, now instant) instant {
	earliest := never
	for id, outgoing := range t.calls {
		if outgoing.deadline > now {
			earliest = min(earliest, outgoing.deadline)
			continue
		}
		delete(t.calls, id)
		if outgoing.mayBeWritten {
			e.failCall(peer, outgoing, errDeadlineAfterWrite)
		} else {
			e.failCall(peer, outgoing, errDeadlineBeforeWrite)
		}
	}
	return earliest
}

func (t *callTable) failAll(e *Endpoint, peer Peer, cause error) {
	for _, outgoing := range t.calls {
		code := CodeUnreachable
		if outgoing.mayBeWritten {
			code = CodeNoReply
		}
		e.failCall(peer, outgoing, Errorf(code, "%v", cause))
	}
	t.calls = nil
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
