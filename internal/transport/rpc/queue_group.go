package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lagDuration is how long a queueGroup lags after a request has expired in it. It covers several repetitions of a call.
	lagDuration = 30 * time.Second
	// maxSharedWaitingCount bounds the waiting requests of a queueGroup that lags. Each queue may still have minWaitingCount,
	// so that no method excludes another.
	maxSharedWaitingCount = 128
	minWaitingCount       = 8
)

// queueGroup is the state that the queues of all methods share for one queueKey. The queue of a method without a device has its own.
type queueGroup struct {
	waitingCount atomic.Int64
	// lagsUntil is an instant.
	lagsUntil atomic.Int64
}

func (g *queueGroup) recordExpiry() { g.lagsUntil.Store(int64(getInstant() + lagDuration)) }

func (g *queueGroup) isLagging() bool { return getInstant() < instant(g.lagsUntil.Load()) }

// isFull reports whether no request may join a queue of g that has queueLength waiting ones.
func (g *queueGroup) isFull(queueLength int) bool {
	isShareUsed := queueLength >= minWaitingCount && g.waitingCount.Load() >= maxSharedWaitingCount
	return (queueLength >= maxLaggingCount || isShareUsed) && g.isLagging()
}

// queueGroups maps each queueKey of a Mux to its *queueGroup.
type queueGroups struct{ groups sync.Map }

func (g *queueGroups) getGroup(key queueKey) *queueGroup {
	group, _ := g.groups.LoadOrStore(key, &queueGroup{})
	return group.(*queueGroup)
}
