package controller

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestLeaderWithSlowDiskIsReplaced(t *testing.T) {
	t.Parallel()
	var slowID atomic.Uint32
	c := startCluster(t, 3, func(options *Options) {
		keepWholeLog(options)
		id := options.Credentials.Peer().ID
		options.stallTimeout = 4 * time.Second
		options.syncFile = func(*os.File) error {
			if slowID.Load() == id {
				time.Sleep(slowWriteDuration)
			}
			return nil
		}
	})
	defer slowID.Store(0)
	c.initialize(5, 16)
	c.waitForVoters(1, 2, 3)
	slowID.Store(c.listByRole()[0])
	testutil.WaitUntil(t, testTimeout, "another controller leads", func() bool {
		status, err := c.admin.GetStatus()
		return err == nil && status.LeaderID != slowID.Load()
	})
	c.createBucket("footage")
}

func TestOnlyRecentFastAppendsCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var appends appendTimer
		appends.recordAppend("expired", time.Now(), true)
		time.Sleep(time.Minute)
		appends.recordAppend("fast", time.Now(), true)
		appends.recordAppend("slow", time.Now().Add(-fastAppendDuration), true)
		appends.recordAppend("failed", time.Now(), true)
		appends.recordAppend("failed", time.Now(), false)
		if followerCount := appends.countFastFollowers(time.Minute); followerCount != 1 {
			t.Errorf("follower_count=%d, expected 1", followerCount)
		}
	})
}
