package http1

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func formatPersistentUpload(size int) string {
	return fmt.Sprintf("PUT /upload HTTP/1.1\r\nHost: h\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n",
		size, strings.Repeat("x", size))
}

func handleOptionalUpload(e *Exchange) {
	e.IsResponseOptional = e.Method == "PUT"
	handleTestRequest(e)
}

// The client closes its socket while the server has read only the first uploads, and others are still in the client's kernel.
func TestPipelinedUploadsOutlastTheCloseOfTheirClient(t *testing.T) {
	const uploadSize = 8 << 10
	started, closed, sizes := make(chan struct{}), make(chan struct{}), make(chan int64, 1<<16)
	requestCount := 0
	dial, startServing := prepareServer(t, &Server{Handle: func(e *Exchange) {
		requestCount++
		if requestCount == 2 {
			close(started)
			<-closed
		}
		e.IsResponseOptional = true
		size, _ := io.Copy(io.Discard, e) // A failure shows in the size.
		sendText(e, 200, "")
		sizes <- size
	}})
	client, upload := dial(), formatPersistentUpload(uploadSize)
	testutil.MustSucceed(io.WriteString(client, upload+upload))
	startServing()
	<-started
	sentCount, raw := 2, testutil.MustSucceed(client.SyscallConn())
	for ; !readDelivery(raw).hasUnsentBytes; sentCount++ {
		testutil.MustSucceed(io.WriteString(client, upload))
	}
	testutil.RequireNoError(t, client.Close())
	close(closed)
	for index := range sentCount {
		select {
		case size := <-sizes:
			if size != uploadSize {
				t.Fatalf("upload %d of %d has size=%d, expected %d", index, sentCount, size, uploadSize)
			}
		case <-time.After(testTimeout):
			t.Fatalf("received_count=%d, expected %d", index, sentCount)
		}
	}
}

func TestWithheldResponsesReachAClientThatWaits(t *testing.T) {
	client := startServer(t, &Server{Handle: handleOptionalUpload})()
	expectResponse(t, client, formatPersistentUpload(1), "200 /uploadx")
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(2)+formatPersistentUpload(3)+nextRequest))
	reader := bufio.NewReader(client)
	for _, expected := range []string{"200 /uploadxx", "200 /uploadxxx", "200 /next"} {
		if actual := readResponse(t, reader); actual != expected {
			t.Fatalf("response=%q, expected %q", actual, expected)
		}
	}
}

func TestNoResponseFollowsDiscardedOnes(t *testing.T) {
	dial, startServing := prepareServer(t, &Server{Handle: handleOptionalUpload})
	client := dial()
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(maxWithheldBytes)+nextRequest))
	startServing()
	expectResponse(t, client, "", "")
}
