package controller

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
)

func TestLeaderWithSkewedClockTransfersLeadership(t *testing.T) {
	t.Parallel()
	const twoYears = 2 * 365 * 24 * time.Hour
	var clockOffsets [4]atomic.Int64
	c := startCluster(t, 3, func(options *Options) {
		useShortTimeouts(options)
		offset := &clockOffsets[options.Credentials.Peer().ID]
		options.readWallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})
	c.initialize(6, 16)
	for _, offset := range []time.Duration{twoYears, -twoYears} {
		skewedID := c.listByRole()[0]
		clockOffsets[skewedID].Store(int64(offset))
		testutil.WaitUntil(t, testTimeout, "another controller was the leader", func() bool { return c.getStatus().LeaderID != skewedID })
		testutil.WaitUntil(t, testTimeout, "the status named only the skewed controller", func() bool {
			return !slices.ContainsFunc(c.getStatus().Controllers, func(status controlapi.ControllerStatus) bool {
				return status.HasClockSkew != (status.ID == skewedID)
			})
		})
		clockOffsets[skewedID].Store(0)
	}
}
