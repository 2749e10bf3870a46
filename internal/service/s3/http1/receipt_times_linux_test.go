package http1

import (
	"bufio"
	"io"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestReceiptsExcludeNoDelayOfTheServer(t *testing.T) {
	type measurement struct{ earliest, latest time.Time }
	measurements := make(chan measurement, 1)
	dial, startServing := prepareServer(t, &Server{Handle: func(e *Exchange) {
		time.Sleep(ArrivalResolution)
		_, _ = io.Copy(io.Discard, e) // A failure shows in the times.
		var measured measurement
		startedAt := time.Now()
		if _, age := e.MeasureReceipts(); age > 0 {
			measured = measurement{startedAt.Add(-age), time.Now().Add(-age)}
		}
		measurements <- measured
		sendText(e, 200, "")
	}})
	startServing()
	// The kernel enables timestamps in the background.
	testutil.WaitUntil(t, 30*time.Second, "a request has timestamps", func() bool {
		client := dial()
		startedAt := time.Now()
		testutil.MustSucceed(io.WriteString(client, putHead+"Content-Length: 1\r\n\r\nx"))
		sentAt := time.Now()
		readResponse(t, bufio.NewReader(client))
		measured := <-measurements
		return !measured.latest.Before(startedAt) && !measured.earliest.After(sentAt)
	})
}

func TestStepOfWallClockDatesNoUploadBeforeThePreviousOne(t *testing.T) {
	server, startedAt := newBacklogServer(t), time.Now()
	testutil.MustSucceed(io.WriteString(startServer(t, server.Server)(), formatPersistentUpload(1)+formatPersistentUpload(2)))
	server.receiveRequest(1)
	e := server.receiveRequest(2)
	// The clock has advanced by an hour since the kernel stamped the packet.
	e.headTimestamp = time.Now().Add(-time.Hour).UnixNano()
	e.connection.socket.timestamp = e.headTimestamp
	if _, age := e.MeasureAge(); age > time.Since(startedAt)+time.Minute {
		t.Errorf("age=%v exceeds that of the connection", age)
	}
}
