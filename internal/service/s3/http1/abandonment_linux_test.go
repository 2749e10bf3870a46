package http1

import (
	"bufio"
	"bytes"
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

// The download is too slow for the server's socket to become writable within MaxRequestAge.
func TestWritePipelinedBehindLongDownload(t *testing.T) {
	const maxRequestAge, bodySize, readSize, readCount = time.Second, 16 << 20, 16 << 10, 60
	server := &Server{MaxRequestAge: maxRequestAge, StallTimeout: time.Minute, Handle: func(e *Exchange) {
		if e.Method == "GET" {
			sendText(e, 200, string(make([]byte, bodySize)))
			return
		}
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(false)))
	}}
	client := startServer(t, server)()
	if err := client.SetReadBuffer(128 << 10); err != nil {
		t.Fatal(err)
	}
	startedAt := time.Now()
	testutil.MustSucceed(io.WriteString(client, nextRequest+putHead+"\r\n"))
	var received bytes.Buffer
	for index := range time.Duration(readCount) {
		time.Sleep(time.Until(startedAt.Add((index + 1) * 2 * maxRequestAge / readCount)))
		testutil.MustSucceed(io.CopyN(&received, client, readSize))
	}
	reader := bufio.NewReader(io.MultiReader(&received, client))
	readResponse(t, reader)
	response := readResponse(t, reader)
	if delay := time.Since(startedAt) - 2*maxRequestAge + server.measurePauses(); response == expiredResponse && delay > maxRequestAge/2 {
		t.Skipf("the host added delay=%v, which can expire the write", delay)
	}
	if response != acceptedResponse {
		t.Errorf("response=%q, expected %q", response, acceptedResponse)
	}
}
