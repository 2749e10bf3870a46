package register

import (
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// maxSlowAcceptCount bounds the unanswered accepts that a node sends to a slow voter.
const maxSlowAcceptCount = 128

// slowAcceptCounts holds those numbers. Devices whose IDs are congruent share a bound.
type slowAcceptCounts [256]atomic.Int32

var errSlowVoter = rpc.Errorf(rpc.CodeOverloaded, "a slow voter has %d unanswered accepts", maxSlowAcceptCount)

// sendAccept is the send function of an Accept round that began at startedAt. Handoffs replace a slow voter,
// so clients do not slow down for it, and its queue would grow to the limit of the transport. A round that has
// outlasted the hedge delay may need that voter, and is exempt from the bound.
func (s *Server) sendAccept(
	m *catalog.Map, device ring.DeviceID, request *acceptRequest, startedAt time.Time, done func(*rpc.Empty, error),
) {
	if s.writeHedge.IsSlow(device) {
		count, finish := &s.slowAccepts[int(device)%len(s.slowAccepts)], done
		if count.Load() >= maxSlowAcceptCount && s.environment.Runtime.Now().Sub(startedAt) < s.writeHedge.Delay() {
			done(nil, errSlowVoter)
			return
		}
		count.Add(1)
		done = func(reply *rpc.Empty, err error) {
			count.Add(-1)
			finish(reply, err)
		}
	}
	acceptMethod.Send(s.environment.Transport, m.DevicePeer(device), request, startedAt.Add(callTimeout), done)
}
