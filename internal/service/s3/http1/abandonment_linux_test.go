package http1

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestEarlierResponseDoesNotRenewPipelinedWrite(t *testing.T) {
	const maxRequestAge = 100 * time.Millisecond
	client := startServer(t, &Server{MaxRequestAge: maxRequestAge, Handle: func(e *Exchange) {
		if e.Method == "GET" {
			time.Sleep(2 * maxRequestAge)
		}
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(false)))
	}})()
	testutil.MustSucceed(io.WriteString(client, nextRequest+putHead+"\r\n"))
	reader := bufio.NewReader(client)
	readResponse(t, reader)
	if response := readResponse(t, reader); response != expiredResponse {
		t.Errorf("response=%q, expected %q", response, expiredResponse)
	}
}

func TestSuspensionAddsToIdleDuration(t *testing.T) {
	const remainingAge = 50 * time.Millisecond
	server, runtime := newPausedServer(time.Hour)
	runtime.suspendedDuration.Add(int64(time.Hour - remainingAge))
	server.Handle = func(e *Exchange) {
		time.Sleep(2 * remainingAge)
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(false)))
	}
	expectResponse(t, startServer(t, server)(), putHead+"\r\n", expiredResponse)
}

func TestWritePipelinedBehindLongDownload(t *testing.T) {
	const maxRequestAge, writeCount = 200 * time.Millisecond, 40
	client := startServer(t, &Server{MaxRequestAge: maxRequestAge, Handle: func(e *Exchange) {
		if e.Method != "GET" {
			sendText(e, 200, fmt.Sprint(e.CheckAbandoned(false)))
			return
		}
		e.StartUnsizedResponse(200, nil)
		for range writeCount {
			time.Sleep(2 * maxRequestAge / writeCount)
			_, _ = e.Write([]byte{'a'})
		}
	}})()
	testutil.MustSucceed(io.WriteString(client, nextRequest+putHead+"\r\n"))
	reader := bufio.NewReader(client)
	readResponse(t, reader)
	testutil.ExpectFailure(t, "a write expires while its client reads the previous response", readResponse(t, reader) == expiredResponse)
}
