package http1

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestOnlyTransmittedBytesAreReported(t *testing.T) {
	const bodySize = 256 << 10
	for _, isRead := range []bool{true, false} {
		var reportedBytes atomic.Int64
		written := make(chan struct{})
		server := &Server{StallTimeout: time.Minute, Handle: func(e *Exchange) {
			defer close(written)
			if err := e.connection.socket.SetWriteBuffer(4 * bodySize); err != nil {
				t.Error(err)
			}
			sendText(e, 200, strings.Repeat("a", bodySize))
			unsentBytes := e.MeasureUnsentBytes(bodySize)
			reportedBytes.Add(bodySize - unsentBytes)
			e.ReportWhenSent(unsentBytes, func(byteCount int64) { reportedBytes.Add(byteCount) })
		}}
		dial, startServing := prepareServer(t, server)
		client := dial()
		testutil.RequireNoError(t, client.SetReadBuffer(16<<10))
		testutil.MustSucceed(io.WriteString(client, nextRequest))
		startServing()
		<-written
		if isRead {
			go io.Copy(io.Discard, client) //nolint:errcheck // The end of the test closes the connection.
			testutil.WaitUntil(t, time.Minute, "the body is reported", func() bool { return reportedBytes.Load() == bodySize })
			continue
		}
		testutil.RequireNoError(t, client.Close())
		testutil.RequireNoError(t, server.Close())
		if reportedBytes.Load() > bodySize/2 {
			t.Errorf("reported_bytes=%d for a client that has read nothing, expected at most %d", reportedBytes.Load(), bodySize/2)
		}
	}
}
