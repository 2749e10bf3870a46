package controller

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestLeaderWithSlowDisk(t *testing.T) {
	t.Parallel()
	var slowID atomic.Uint32
	c := startCluster(t, 3, func(options *Options) {
		keepWholeLog(options)
		id := options.Credentials.Peer().ID
		options.stallTimeout = 4 * time.Second
		options.syncFile = func(*os.File) error {
			if slowID.Load() == id {
				time.Sleep(time.Second)
			}
			return nil
		}
	})
	defer slowID.Store(0)
	c.initialize(5, 16)
	c.waitForVoters(1, 2, 3)
	slowID.Store(c.listByRole()[0])
	time.Sleep(10 * time.Second)
	status, err := c.admin.WithTimeout(5 * time.Second).GetStatus()
	if err != nil {
		requireCode(t, err, rpc.CodeUnavailable)
	}
	// Raft runs on the real clock here, so a busy machine can cause an election that hides the symptom.
	testutil.TolerateFailure(t, "no controller takes over from a leader with a slow disk", err != nil || status.LeaderID == slowID.Load())
	slowID.Store(0)
	c.createBucket("footage")
}
