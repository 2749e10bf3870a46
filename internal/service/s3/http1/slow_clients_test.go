package http1

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

func TestRefusalOfEmptyBodyWithoutContinueEndsConnection(t *testing.T) {
	client := startServer(t, &Server{})()
	testutil.MustSucceed(io.WriteString(client, "PUT /refuse HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\nExpect: 100-continue\r\n\r\n"))
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden || !response.Close {
		t.Errorf("status=%d close=%t, expected 403 with Connection: close", response.StatusCode, response.Close)
	}
}

func TestEveryMultipleOfMinimumProgressRenewsBudget(t *testing.T) {
	const transferSize, transferCount = 8000, 100
	d, renewalCount := direction{renewal: time.Second}, 0
	for range transferCount {
		if d.recordProgress(transferSize) {
			renewalCount++
		}
	}
	if expected := transferSize * transferCount / minProgressBytes; renewalCount != expected {
		t.Errorf("renewal_count=%d, expected %d", renewalCount, expected)
	}
}

// The client takes one large step, as a kernel with a large receive buffer does, and then waits as long as twice the minimum rate permits.
func TestSlowDownloadInLargeSteps(t *testing.T) {
	const stallTimeout, stepSize, chunkCount = 50 * time.Millisecond, 16 << 20, 1024
	failures, chunk := make(chan error, 1), make([]byte, 1<<20)
	client := startServer(t, &Server{Handle: func(e *Exchange) {
		e.connection.socket.output.budget, e.connection.socket.output.renewal = stallTimeout, stallTimeout
		e.StartResponse(200, sigv4.Fields{{Name: "Content-Length", Value: strconv.Itoa(chunkCount * len(chunk))}})
		var err error
		for index := 0; index < chunkCount && err == nil; index++ {
			_, err = e.Write(chunk)
		}
		failures <- err
	}})()
	testutil.MustSucceed(io.WriteString(client, nextRequest))
	_, _ = io.CopyN(io.Discard, client, stepSize) // The handler reports an earlier end.
	var err error
	select {
	case err = <-failures:
	case <-time.After(stepSize / (2 * minProgressBytes) * stallTimeout):
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error=%v, expected a timeout, because one step extends the deadline by a bounded time", err)
	}
}
