package node

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestBacklogTimeoutIsRenewedByStoredUploads(t *testing.T) {
	for _, expectedRenewalCount := range []uint64{0, 3} {
		synctest.Test(t, func(t *testing.T) {
			var uploadCount, renewalCount atomic.Uint64
			uploadCount.Store(7)
			startedAt := time.Now()
			ctx, cancel := makeBacklogContext(t.Context(), uploadCount.Load, func() { renewalCount.Add(1) })
			defer cancel()
			time.Sleep(time.Second)
			for range expectedRenewalCount {
				uploadCount.Add(1)
				time.Sleep(backlogTimeout)
			}
			<-ctx.Done()
			duration, expected := time.Since(startedAt), time.Duration(expectedRenewalCount+1)*backlogTimeout
			if duration != expected || renewalCount.Load() != expectedRenewalCount {
				t.Errorf("duration=%v renewal_count=%d, expected %v and %d", duration, renewalCount.Load(), expected, expectedRenewalCount)
			}
		})
	}
}

func TestExtensionOfStopTimeoutReachesNotifySocket(t *testing.T) {
	// A relative path stays within the length of a socket address.
	t.Chdir(t.TempDir())
	t.Setenv("NOTIFY_SOCKET", "notify")
	socket := testutil.MustSucceed(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "notify", Net: "unixgram"}))
	defer socket.Close()
	extendStopTimeout()
	testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 100)
	message = message[:testutil.MustSucceed(socket.Read(message))]
	if expected := "EXTEND_TIMEOUT_USEC=720000000"; string(message) != expected {
		t.Errorf("message=%q, expected %q", message, expected)
	}
}
