package controller

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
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
	testutil.WaitUntil(t, testTimeout, "another controller leads", func() bool {
		status, err := c.admin.WithTimeout(5 * time.Second).GetStatus()
		return err == nil && status.LeaderID != slowID.Load()
	})
	c.createBucket("footage")
}

func TestOnlyConsecutiveSlowWritesCauseATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 20 * time.Second
		var writes writeTimer
		for index, step := range []struct {
			idleDuration, writeDuration time.Duration
			isSlow, isFast              bool
		}{
			{0, time.Millisecond, false, true},
			{0, time.Minute, false, false},
			{0, slowWriteDuration, false, false},
			{0, slowWriteDuration, true, false},
			{0, 1100 * time.Millisecond, false, false},
			{0, slowWriteDuration, false, false},
			{period / 2, time.Millisecond, false, false},
			{period / 2, time.Millisecond, false, true},
		} {
			time.Sleep(step.idleDuration)
			finishWrite := writes.startWrite()
			time.Sleep(step.writeDuration)
			wasFast := writes.isFast(period)
			finishWrite()
			if writes.isSlow() != step.isSlow || wasFast != step.isFast || writes.isFast(period) != step.isFast {
				t.Errorf("step=%d: is_slow=%t was_fast=%t is_fast=%t, expected %+v", index, writes.isSlow(), wasFast, writes.isFast(period), step)
			}
		}
	})
}
