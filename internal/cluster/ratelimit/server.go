package ratelimit

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

const (
	// burstDuration is the capacity of a token bucket.
	burstDuration = time.Second
	// maxRequestDelay is the longest wait for a request limit. A bandwidth limit refuses no reservation, because its transfer has begun.
	maxRequestDelay = 500 * time.Millisecond
)

var reserveMethod = rpc.NewMethod[reserveRequest, reserveReply](rpc.NodeMethods+140, "ratelimit.reserve", rpc.RoleNode|rpc.RoleGateway)

// tokenBuckets holds, for each limit, the time at which it has yielded all reserved tokens.
type tokenBuckets struct {
	mutex   sync.Mutex
	emptyAt map[limitKey]time.Time
}

func newTokenBuckets() *tokenBuckets { return &tokenBuckets{emptyAt: map[limitKey]time.Time{}} }

// RegisterHandlers makes a node serve token buckets. They are only in its memory, and start full.
func RegisterHandlers(mux *rpc.Mux, runtime sched.Runtime) {
	buckets := newTokenBuckets()
	reserveMethod.Handle(mux, func(_ rpc.Peer, request *reserveRequest) (*reserveReply, error) {
		return buckets.reserveTokens(request, runtime.Now()), nil
	})
}

func (b *tokenBuckets) reserveTokens(request *reserveRequest, now time.Time) *reserveReply {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := max(b.emptyAt[request.Key].Sub(now), -burstDuration)
	isRefused := !request.Key.IsBandwidth && delay > maxRequestDelay
	if !isRefused {
		b.emptyAt[request.Key] = now.Add(delay + request.Amount)
	}
	return &reserveReply{Delay: max(delay, 0), IsRefused: isRefused}
}
