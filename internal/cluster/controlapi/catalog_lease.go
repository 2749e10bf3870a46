package controlapi

import (
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
)

// CatalogLeaseDuration is the longest life of a catalog lease.
const CatalogLeaseDuration = 3 * time.Second

// CatalogLease is the leader's promise to a node that no restricting change returns before the node has
// it. The zero value is a lapsed lease.
type CatalogLease struct {
	// grants holds the latest grant, and an earlier one that serves until the node has its revision.
	grants atomic.Pointer[[2]catalogGrant]
}

type catalogGrant struct {
	revision  catalog.Revision
	expiresAt time.Time
}

// Renew records the reply to a heartbeat that was sent at sentAt. known is the node's revision.
func (l *CatalogLease) Renew(reply *HeartbeatReply, sentAt time.Time, known catalog.Revision) {
	grants := [2]catalogGrant{{reply.Revision, sentAt.Add(reply.CatalogLeaseDuration)}}
	if previous := l.grants.Load(); previous != nil {
		grants[1] = previous[0]
		if known < previous[0].revision {
			grants[1] = previous[1]
		}
	}
	l.grants.Store(&grants)
}

// IsLive reports whether the revision known contains every restricting change that returned before now.
func (l *CatalogLease) IsLive(known catalog.Revision, now time.Time) bool {
	if grants := l.grants.Load(); grants != nil {
		for _, grant := range grants {
			if grant.revision <= known && now.Before(grant.expiresAt) {
				return true
			}
		}
	}
	return false
}
