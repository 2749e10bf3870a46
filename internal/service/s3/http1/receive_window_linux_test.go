package http1

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

const (
	smallUploadCount = 20
	// largeUploadSize exceeds the receive buffer of a socket that is not being read, and fits into the send buffer of a loopback connection.
	largeUploadSize = windowReadAheadBytes / 2
)

// startSlowBacklog returns while s holds the last small upload, which a large one follows.
func (s *backlogServer) startSlowBacklog() (isSent func() bool) {
	s.maxClosedWindowDuration = time.Nanosecond
	dial, startServing := prepareServer(s.t, s.Server)
	client := dial()
	testutil.MustSucceed(io.WriteString(client, strings.Repeat(formatPersistentUpload(1), smallUploadCount)))
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(largeUploadSize)))
	startServing()
	for range smallUploadCount {
		s.receiveRequest(1)
	}
	raw := testutil.MustSucceed(client.SyscallConn())
	return func() bool { return !readDelivery(raw).hasUnsentBytes }
}

func TestSlowBacklogReopensReceiveWindow(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	testutil.WaitUntil(t, testTimeout, "the send buffer of the client is empty", server.startSlowBacklog())
	server.receiveRequest(largeUploadSize)
	if byteCount := server.readAheadBytes.Load(); byteCount != 0 {
		t.Errorf("read_ahead_bytes=%d after the backlog, expected 0", byteCount)
	}
}

func TestSlowBacklogAboveTheMemoryLimit(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	server.readAheadBytes.Store(maxWindowReadAheadBytes)
	isSent := server.startSlowBacklog()
	testutil.ExpectFailure(t, "an upload stays in the send buffer, which Linux discards minutes after the exit of its client", !isSent())
	server.receiveRequest(largeUploadSize)
}

func TestReadAheadKeepsTimesOfReceipt(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := startServer(t, server.Server)()
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(1)))
	c := server.receiveRequest(1).connection
	// The kernel can omit its timestamps, so this test supplies them.
	s, timestamp, actual := c.socket, int64(1), []int64{}
	s.timestamp = timestamp
	s.input.transfer = func(descriptor uintptr, destination []byte) (int, error) {
		byteCount, err := s.readWithTimestamp(descriptor, destination)
		if byteCount > 0 {
			timestamp++
			s.timestamp = timestamp
		}
		return byteCount, err
	}
	for range 2 {
		testutil.MustSucceed(io.WriteString(client, "x"))
		c.readAhead(testTimeout, 1)
	}
	actual = append(actual, s.timestamp)
	for range 2 {
		testutil.MustSucceed(s.Read(make([]byte, 2)))
		actual = append(actual, s.timestamp)
	}
	if expected := []int64{1, 2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("timestamps=%v, expected %v", actual, expected)
	}
}
