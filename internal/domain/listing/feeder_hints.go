package listing

import (
	"maps"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

const (
	// maxHintAge is the age from which a hint no longer answers the client of its write.
	maxHintAge = time.Second
	// flushDelay is how long a change whose hint was acknowledged waits for a request that it can share.
	flushDelay = 200 * time.Millisecond
)

// announcement is a hint on its way to a shard. It travels while a quorum accepts the proposal that it names.
type announcement struct {
	key                    catalog.Key
	version                version.Version
	createdAt              time.Time
	isSent, isAcknowledged bool
	// isSettled means that the request has ended, or that the hint needs none.
	isSettled bool
	// published is the change of the proposal while it waits for the request.
	published *change
}

func (a *announcement) isExpired(now time.Time) bool { return now.Sub(a.createdAt) >= maxHintAge }

// AnnounceProposal implements register.Feed.
func (f *Feeder) AnnounceProposal(key catalog.Key, proposed version.Version) {
	if key.Kind() != catalog.KindObject {
		return
	}
	now := f.Runtime.Now()
	f.mutex.Lock()
	defer f.unlockAndNotify()
	target := f.activateStreamLocked(f.findShardKey(key))
	if f.isClosed || target.hasFailed || target.failureCount > 0 {
		return
	}
	announced := &announcement{key: key, version: proposed, createdAt: now}
	f.announcements[key], target.announcements = announced, append(target.announcements, announced)
	f.advanceStreamLocked(target, now)
}

// takeAnnouncementLocked returns the hint that was sent for the record of key at chosen, or nil.
func (f *Feeder) takeAnnouncementLocked(key catalog.Key, chosen version.Version) *announcement {
	announced := f.announcements[key]
	if announced == nil || announced.version != chosen {
		return nil
	}
	delete(f.announcements, key)
	if !announced.isSent {
		announced.isSettled = true
		return nil
	}
	return announced
}

// routeAnnouncedLocked answers the client of published if a shard holds its hint, and otherwise routes it as any change.
func (f *Feeder) routeAnnouncedLocked(announced *announcement, published *change, now time.Time) {
	switch {
	case !announced.isSettled:
		announced.published = published
	case announced.isAcknowledged && !announced.isExpired(now):
		f.releaseClientLocked(published)
		target := f.activateStreamLocked(f.findShardKey(published.key))
		if len(target.deferred) == 0 {
			target.flushAt = now.Add(flushDelay)
		}
		target.deferred = append(target.deferred, published)
	default:
		f.advanceStreamLocked(f.routeChangeLocked(published), now)
	}
}

// takeAnnouncements removes the hints of one request from s.
func (s *stream) takeAnnouncements() []*announcement {
	count := min(len(s.announcements), maxHintCount)
	taken := s.announcements[:0:count]
	for _, announced := range s.announcements[:count] {
		if !announced.isSettled {
			announced.isSent, taken = true, append(taken, announced)
		}
	}
	s.announcements = s.announcements[count:]
	return taken
}

// settleAnnouncementsLocked follows the end of attempt. reply is nil after a failure.
func (f *Feeder) settleAnnouncementsLocked(attempt *feedAttempt, reply *feedReply, now time.Time) {
	for _, announced := range attempt.announcements {
		announced.isSettled = true
		announced.isAcknowledged = reply != nil && reply.HoldsHints && announced.key.Name() < reply.Next.Name
		if announced.published != nil {
			f.routeAnnouncedLocked(announced, announced.published, now)
		}
	}
}

// expireAnnouncementsLocked forgets the hints of the proposals that are slow or have failed.
func (f *Feeder) expireAnnouncementsLocked(now time.Time) {
	maps.DeleteFunc(f.announcements, func(_ catalog.Key, announced *announcement) bool { return announced.isExpired(now) })
}
