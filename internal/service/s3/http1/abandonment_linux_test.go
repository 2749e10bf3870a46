package http1

import (
	"bufio"
	"bytes"
	"errors"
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
	// A stall between the readings of two running clocks would shorten the measured suspension.
	runtime.stoppedAt = time.Now()
	runtime.suspendedDuration.Add(int64(time.Hour - remainingAge))
	server.Handle = func(e *Exchange) {
		time.Sleep(2 * remainingAge)
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(false)))
	}
	expectResponse(t, startServer(t, server)(), putHead+"\r\n", expiredResponse)
}

// pipelinedDownload is a slow download with a write behind it. It is too slow for the server's socket to become writable within
// MaxRequestAge, and continues for twice that time after the write was sent.
type pipelinedDownload struct {
	// beforeWrite and afterWrite run before the write is sent and early in its wait. They may be nil.
	beforeWrite, afterWrite func(*Server, *pausedRuntime)
	expected                string
}

// runDownload returns the response to the write, and the delay that the host has added.
func (d pipelinedDownload) runDownload(t *testing.T, maxRequestAge time.Duration) (response string, hostDelay time.Duration) {
	const bodySize, readSize, earlierReadCount, laterReadCount, faultIndex = 16 << 20, 16 << 10, 15, 60, 5
	runtime := &pausedRuntime{}
	server := &Server{MaxRequestAge: maxRequestAge, StallTimeout: time.Minute, Handle: func(e *Exchange) {
		if e.Method == "GET" {
			sendText(e, 200, string(make([]byte, bodySize)))
			return
		}
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(false)))
	}}
	server.pauses.runtime = runtime
	client := startServer(t, server)()
	testutil.RequireNoError(t, errors.Join(client.SetReadBuffer(128<<10), client.SetDeadline(time.Now().Add(testTimeout+3*maxRequestAge))))
	var received bytes.Buffer
	var injectedDuration time.Duration
	readInterval, nextReadAt := 2*maxRequestAge/laterReadCount, time.Now()
	readSlowly := func(readCount int, injectFault func(*Server, *pausedRuntime)) {
		for index := range readCount {
			if index == faultIndex && injectFault != nil {
				injectedDuration -= server.measurePauses()
				injectFault(server, runtime)
				injectedDuration += server.measurePauses()
				// Late reads must not catch up across the fault. The server cannot order a fault and a write within one sample interval.
				nextReadAt = time.Now()
			}
			nextReadAt = nextReadAt.Add(readInterval)
			time.Sleep(time.Until(nextReadAt))
			testutil.MustSucceed(io.CopyN(&received, client, readSize))
		}
	}
	if d.beforeWrite == nil {
		testutil.MustSucceed(io.WriteString(client, nextRequest+putHead+"\r\n"))
	} else {
		testutil.MustSucceed(io.WriteString(client, nextRequest))
		readSlowly(earlierReadCount, d.beforeWrite)
		testutil.MustSucceed(io.WriteString(client, putHead+"\r\n"))
	}
	readSlowly(laterReadCount, d.afterWrite)
	reader := bufio.NewReader(io.MultiReader(&received, client))
	readResponse(t, reader)
	return readResponse(t, reader), time.Since(nextReadAt) + server.measurePauses() - injectedDuration
}

func suspendHost(_ *Server, runtime *pausedRuntime) { runtime.suspendedDuration.Add(int64(time.Hour)) }

func TestWritePipelinedBehindLongDownload(t *testing.T) {
	addPause := func(s *Server, _ *pausedRuntime) {
		s.pauses.mutex.Lock()
		defer s.pauses.mutex.Unlock()
		s.pauses.pausedDuration += s.MaxRequestAge * 6 / 5
	}
	for name, download := range map[string]pipelinedDownload{
		"no-pause": {expected: acceptedResponse}, "earlier-pause": {beforeWrite: addPause, expected: acceptedResponse},
		"earlier-suspension": {beforeWrite: suspendHost, expected: acceptedResponse},
		"later-suspension":   {afterWrite: suspendHost, expected: expiredResponse},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A delay by the host correctly expires the write, so such a run is repeated on a longer time scale.
			for maxRequestAge := time.Second; ; maxRequestAge *= 2 {
				response, hostDelay := download.runDownload(t, maxRequestAge)
				if response == download.expected {
					return
				}
				if response != expiredResponse || hostDelay <= maxRequestAge/2 || maxRequestAge == 16*time.Second {
					t.Fatalf("response=%q with max_request_age=%v host_delay=%v, expected %q", response, maxRequestAge, hostDelay, download.expected)
				}
			}
		})
	}
}
