package quorum

import "ringstore/internal/cluster/trace"

// traceWaitLocked attributes a wait to the request whose result has ended it, or after a timeout to one that is unanswered.
func (f *Fanout[Request, Reply]) traceWaitLocked(hasResult bool) {
	var awaited *trace.Call
	var awaitedState State
	for index := range f.requests {
		switch request := &f.requests[index]; {
		case request.call == nil || !f.IsUnanswered(index) || request.isAnswered != hasResult:
		case hasResult && request.call.HasFinishedAfter(awaited), !hasResult && request.state > awaitedState:
			awaited, awaitedState = request.call, request.state
		}
	}
	awaited.RecordWait()
}
