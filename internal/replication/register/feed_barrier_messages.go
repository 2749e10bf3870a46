package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

//go:generate go tool msgp -file feed_barrier_messages.go -io=false -tests=false -unexported
//msgp:vartuple flushFeedRequest

// flushFeedRequest begins with the fields of header, which the fourth release sends and decodes.
type flushFeedRequest struct {
	Route       catalog.Route
	Ballot      version.Ballot
	Incarnation catalog.Incarnation
	// Target is FeedBarrier.Target. A coordinator that ignores it only waits for more.
	Target catalog.TargetID
}
