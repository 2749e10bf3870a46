package http1

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// The end of the first upload is in the client's send buffer when the second one arrives.
func TestUploadAboveReceiveWindowPrecedesTheNextConnection(t *testing.T) {
	arrivals := map[string]chan Arrival{"/earlier": make(chan Arrival, 1), "/final": make(chan Arrival, 1)}
	dial, startServing := prepareServer(t, &Server{Handle: func(e *Exchange) {
		_, _ = io.Copy(io.Discard, e) // A failure shows in the order.
		arrivals[e.RawPath] <- e.DescribeArrival()
		sendText(e, 200, "")
	}})
	const head, chunkSize = "PUT %s HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n", 8 << 10
	client := dial()
	testutil.MustSucceed(fmt.Fprintf(client, head, "/earlier"))
	for raw, unsentCount := testutil.MustSucceed(client.SyscallConn()), 0; unsentCount < 16; {
		testutil.MustSucceed(fmt.Fprintf(client, "%x\r\n%s\r\n", chunkSize, strings.Repeat("x", chunkSize)))
		if readDelivery(raw).hasUnsentBytes {
			unsentCount++
		}
	}
	testutil.MustSucceed(io.WriteString(client, "0\r\n\r\n"))
	testutil.MustSucceed(fmt.Fprintf(dial(), head+"0\r\n\r\n", "/final"))
	time.Sleep(4 * ArrivalResolution)
	startServing()
	if earlier, final := <-arrivals["/earlier"], <-arrivals["/final"]; !earlier.Precedes(final) || final.Precedes(earlier) {
		t.Errorf("earlier=%+v does not precede final=%+v", earlier, final)
	}
}

func TestRequestsAreNumberedWithinTheirConnection(t *testing.T) {
	type requestID struct{ connectionID, requestNumber uint64 }
	requestIDs := make(chan requestID, 2)
	dial, startServing := prepareServer(t, &Server{Handle: func(e *Exchange) {
		connectionID, requestNumber := e.IdentifyRequest()
		requestIDs <- requestID{connectionID, requestNumber}
		sendText(e, 200, "")
	}})
	startServing()
	const request = "DELETE /key HTTP/1.1\r\nHost: h\r\n\r\n"
	testutil.MustSucceed(io.WriteString(dial(), request+request))
	first, second := <-requestIDs, <-requestIDs
	if first.connectionID != second.connectionID || first.requestNumber >= second.requestNumber {
		t.Errorf("first=%+v second=%+v, expected one connectionID and an ascending requestNumber", first, second)
	}
	testutil.MustSucceed(io.WriteString(dial(), request))
	if other := <-requestIDs; other.connectionID == first.connectionID {
		t.Errorf("two connections have connectionID=%d", other.connectionID)
	}
}

func TestRecordingDoesNotPrecedeAnUploadThatItOutlasts(t *testing.T) {
	now := time.Now()
	endedAt := now.Add(2 * maxUploadOverlap)
	recording := Arrival{startedAt: now, completedAt: endedAt, arrivedAt: endedAt, connectionNumber: 1, isFirstRequest: true}
	upload := Arrival{startedAt: now, completedAt: now, arrivedAt: now, connectionNumber: 2, isFirstRequest: true}
	if recording.Precedes(upload) {
		t.Errorf("recording=%+v precedes upload=%+v", recording, upload)
	}
}
