package controller

import (
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// Only a failed one of three controllers may be removed without a replacement.
func TestVoterThatMissesOneProbeHasNotFailed(t *testing.T) {
	t.Parallel()
	var pauseEnds [3]atomic.Int64
	c := startCluster(t, len(pauseEnds), func(options *Options) {
		useShortTimeouts(options)
		pauseEnd := &pauseEnds[options.Credentials.Peer().ID-1]
		options.readWallClock = func() time.Time {
			time.Sleep(time.Until(time.Unix(0, pauseEnd.Load())))
			return time.Now()
		}
	})
	c.initialize(5, 16)
	c.startNodes(5)
	c.createBucket("witnessed")
	index := c.listByRole()[1] - 1
	pauseEnds[index].Store(time.Now().Add(probeTimeout * 5 / 4).UnixNano())
	requireCode(t, getError(c.admin.ChangeControllers(controlapi.ControllerChange{OldAddress: c.addresses[index]})), rpc.CodeConflict)
}
