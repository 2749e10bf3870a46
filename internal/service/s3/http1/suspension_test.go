package http1

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

// pausedRuntime has clocks that a test advances. Both count pausedDuration, and only BootNow counts suspendedDuration.
type pausedRuntime struct {
	sched.System
	pausedDuration, suspendedDuration atomic.Int64
	// stoppedAt, unless it is zero, replaces the real time, so that the clocks show no pause of the host.
	stoppedAt time.Time
}

func (r *pausedRuntime) Now() time.Time {
	return cmp.Or(r.stoppedAt, time.Now()).Add(time.Duration(r.pausedDuration.Load()))
}

func (r *pausedRuntime) BootNow() time.Time {
	return r.Now().Add(time.Duration(r.suspendedDuration.Load()))
}

// newPausedServer returns a server that pauses for each duration in the query, and then answers with the result of CheckAbandoned.
func newPausedServer(maxRequestAge time.Duration) (*Server, *pausedRuntime) {
	server, runtime := &Server{MaxRequestAge: maxRequestAge}, &pausedRuntime{}
	server.pauses.runtime = runtime
	server.Handle = func(e *Exchange) {
		for text := range strings.SplitSeq(e.RawQuery, ",") {
			runtime.pausedDuration.Add(int64(testutil.MustSucceed(time.ParseDuration(text))))
			server.measurePauses()
		}
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(true)))
	}
	return server, runtime
}

func formatPausedWrite(durations string) string {
	return "PUT /?" + durations + " HTTP/1.1\r\nHost: h\r\n\r\n"
}

const acceptedResponse = "200 <nil>"

var expiredResponse = "200 " + ErrRequestExpired.Error()

func TestSuspensionCountsAsPause(t *testing.T) {
	server, runtime := newPausedServer(time.Hour)
	startedAt := time.Now()
	expected := server.measurePauses() + 2*time.Hour
	runtime.suspendedDuration.Add(int64(2 * time.Hour))
	// The second sample must not count the suspension again.
	for range 2 {
		pausedDuration := server.measurePauses()
		if limit := expected + time.Since(startedAt); pausedDuration < expected || pausedDuration > limit {
			t.Errorf("paused_duration=%v, expected %v to %v", pausedDuration, expected, limit)
		}
	}
}

func TestRepeatedPausesExpireRequest(t *testing.T) {
	server, _ := newPausedServer(time.Hour)
	client := startServer(t, server)()
	expectResponse(t, client, formatPausedWrite("40m,40m"), expiredResponse)
	expectResponse(t, client, formatPausedWrite("40m"), acceptedResponse)
	// Sample intervals are no pauses.
	expectResponse(t, client, formatPausedWrite(strings.Repeat("3m,", 100)+"3m"), acceptedResponse)
}

func TestSuspensionExpiresUnreadRequest(t *testing.T) {
	server, runtime := newPausedServer(10 * time.Hour)
	dial := startServer(t, server)
	client := dial()
	expectResponse(t, client, formatPausedWrite("0"), acceptedResponse)
	runtime.suspendedDuration.Add(int64(6 * time.Hour))
	expectResponse(t, client, formatPausedWrite("0"), acceptedResponse)
	expectResponse(t, client, formatPausedWrite("6h"), expiredResponse)
	runtime.suspendedDuration.Add(int64(6 * time.Hour))
	expectResponse(t, client, formatPausedWrite("0"), expiredResponse)
	// This connection may have waited in the accept queue.
	expectResponse(t, dial(), formatPausedWrite("0"), expiredResponse)
}

func TestWritesResumeAfterSuspension(t *testing.T) {
	server, runtime := newPausedServer(time.Second)
	client := startServer(t, server)()
	runtime.suspendedDuration.Add(int64(time.Hour))
	testutil.WaitUntil(t, testTimeout, "a write is accepted", func() bool {
		testutil.MustSucceed(io.WriteString(client, formatPausedWrite("0")))
		return readResponse(t, bufio.NewReader(client)) == acceptedResponse
	})
}

// delayedRuntime calls delay after each reading of BootNow.
type delayedRuntime struct {
	pausedRuntime
	delay func()
}

func (r *delayedRuntime) BootNow() time.Time {
	defer r.delay()
	return r.pausedRuntime.BootNow()
}

func TestDelayBetweenClockReadingsIsNoSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := pauseDetector{runtime: &delayedRuntime{delay: sync.OnceFunc(func() { time.Sleep(time.Minute) })}}
		if duration := detector.measureSuspensions(); duration != 0 {
			t.Errorf("suspended_duration=%v, expected 0", duration)
		}
	})
}
