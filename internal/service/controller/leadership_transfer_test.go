package controller

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
)

// logWatcher receives each line of a log.
type logWatcher func(line []byte)

func (w logWatcher) Write(line []byte) (int, error) {
	w(line)
	return len(line), nil
}

// The disk of the only follower is slow until Raft has given up the first attempt.
func TestLeadershipTransferOutlastsSlowSyncs(t *testing.T) {
	t.Parallel()
	var stoppingID atomic.Uint32
	var hasTimedOut, hasTransferred atomic.Bool
	c := startCluster(t, 3, func(options *Options) {
		id := options.Credentials.Peer().ID
		options.transferTimeout = testTimeout
		options.syncFile = func(*os.File) error {
			for stoppingID.Load() != 0 && stoppingID.Load() != id && !hasTimedOut.Load() {
				time.Sleep(time.Millisecond)
			}
			return nil
		}
		options.Logger = slog.New(slog.NewTextHandler(logWatcher(func(line []byte) {
			hasTimedOut.CompareAndSwap(false, bytes.Contains(line, []byte("could not transfer leadership")))
			hasTransferred.CompareAndSwap(false, bytes.Contains(line, []byte("transferred leadership")))
		}), nil))
	})
	defer stoppingID.Store(0)
	c.stopControllers(c.listByRole()[1])
	stoppingID.Store(c.getStatus().LeaderID)
	c.stopControllers(stoppingID.Load())
	if !hasTimedOut.Load() || !hasTransferred.Load() {
		t.Errorf("has_timed_out=%t has_transferred=%t, expected both", hasTimedOut.Load(), hasTransferred.Load())
	}
}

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
