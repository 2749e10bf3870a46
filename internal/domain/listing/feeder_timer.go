package listing

import (
	"slices"
	"time"

	"ringstore/internal/transport/rpc"
)

// runTimer enforces maxClientDelay, abandons requests to suspected devices, and starts retries, flushes and polls,
// while the Feeder holds changes or hints.
func (f *Feeder) runTimer() {
	for isRunning := true; isRunning; {
		f.Runtime.Sleep(timerInterval)
		now := f.Runtime.Now()
		f.mutex.Lock()
		f.expireClientsLocked(now)
		f.expireAnnouncementsLocked(now)
		m := f.Maps.Current()
		// A finished attempt may route a change to another shard, and so append to activeStreams.
		for _, s := range f.activeStreams {
			if s.attempt != nil && !f.IsReachable(m, s.route.Device) {
				f.finishAttemptLocked(s, nil, rpc.Errorf(rpc.CodeNoReply, "device=%d has stopped answering", s.route.Device))
			}
			f.advanceStreamLocked(s, now)
		}
		f.activeStreams = slices.DeleteFunc(f.activeStreams, func(s *stream) bool {
			s.isActive = s.isBusy || s.refusesNewKeys() || len(s.queue)+len(s.acknowledged)+len(s.recovered)+len(s.deferred) > 0
			if !s.isActive {
				s.queue, s.acknowledged, s.recovered, s.deferred, s.announcements = nil, nil, nil, nil, nil
				// An inactive stream sends no request, so no reply would end its failure.
				s.hasFailed = false
			}
			return !s.isActive
		})
		f.updateFullShardsLocked()
		isRunning = !f.isClosed && (f.Backlog() > 0 || len(f.activeStreams)+len(f.announcements) > 0)
		f.isTimerRunning = isRunning
		f.unlockAndNotify()
	}
}

// expireClientsLocked answers the clients of silent shards. The writes to an overloaded shard fail, and their changes
// make the node refuse further ones until that shard has acknowledged them.
func (f *Feeder) expireClientsLocked(now time.Time) {
	overloaded := map[shardKey]bool{}
	for index := range f.waitingClients {
		client := &f.waitingClients[index]
		if now.Before(client.deadline) {
			break
		}
		if client.change.done == nil {
			continue
		}
		s := client.change.stream
		if s != nil && now.Sub(s.silentSince) >= maxClientDelay {
			f.releaseUnlistedLocked(s, client.change)
			if s.isBusy || s.failureCount > 0 {
				f.markFailedLocked(s)
			}
			continue
		}
		// An overloaded shard answers within feedTimeout. Any other is about to count as failed, or to return with a new session,
		// which needs overloadDelay to acknowledge the change.
		if s != nil && now.Sub(s.silentSince) >= feedTimeout {
			client.extension = min(now.Sub(client.deadline)+overloadDelay, maxDeadlineExtension)
		}
		overdueDuration := now.Sub(client.deadline) - client.extension
		if s != nil && overdueDuration >= 0 {
			overloaded[s.key] = true
		}
		if overdueDuration >= overloadDelay {
			done := client.change.done
			f.callbacks, client.change.done = append(f.callbacks, func() { done(true) }), func(bool) {}
		}
	}
	for _, s := range f.activeStreams {
		if f.isBacklogFullLocked(s) {
			overloaded[s.key] = true
		}
	}
	if len(overloaded) > 0 {
		f.overloadedShards.Store(&overloaded)
	} else {
		f.overloadedShards.Store(nil)
	}
	f.waitingClients = slices.DeleteFunc(f.waitingClients, func(client waitingClient) bool { return client.change.done == nil })
}

// markFailedLocked answers the clients that wait for s.
func (f *Feeder) markFailedLocked(s *stream) {
	if s.hasFailed {
		return
	}
	s.hasFailed = true
	for _, client := range f.waitingClients {
		if client.change.done != nil && f.findShardKey(client.change.key) == s.key {
			f.releaseUnlistedLocked(s, client.change)
		}
	}
}
