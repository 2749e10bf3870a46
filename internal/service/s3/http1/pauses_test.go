package http1

import (
	"fmt"
	"io"
	"testing"
	"time"
)

func TestPauseDuringBodyExpiresRequest(t *testing.T) {
	server := &Server{MaxRequestAge: time.Hour}
	server.Handle = func(e *Exchange) {
		if e.RawPath == "/paused" {
			server.pauses.mutex.Lock()
			server.pauses.sampledAt = time.Now().Add(-2 * server.MaxRequestAge)
			server.pauses.mutex.Unlock()
		}
		if _, err := io.ReadAll(e); err != nil {
			t.Error(err)
		}
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(true)))
	}
	client := startServer(t, server)()
	const suffix = " HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbody"
	expectResponse(t, client, "PUT /paused"+suffix, "200 "+ErrRequestExpired.Error())
	expectResponse(t, client, "PUT /next"+suffix, "200 <nil>")
}

func TestWaitForActiveClientOffsetsPauses(t *testing.T) {
	server, reading := &Server{MaxRequestAge: time.Hour}, make(chan struct{})
	addPause := func(duration time.Duration) {
		server.pauses.mutex.Lock()
		defer server.pauses.mutex.Unlock()
		server.pauses.pausedDuration += duration
	}
	server.Handle = func(e *Exchange) {
		addPause(server.MaxRequestAge/2 + e.initialPausedDuration)
		for range e.ContentLength {
			reading <- struct{}{}
			if _, err := io.ReadFull(e, make([]byte, 1)); err != nil {
				t.Error(err)
			}
		}
		addPause(server.MaxRequestAge/2 + time.Microsecond)
		sendText(e, 200, fmt.Sprint(e.CheckAbandoned(true)))
	}
	client := startServer(t, server)()
	_, _ = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 20\r\n\r\n")
	for range 20 {
		<-reading
		time.Sleep(20 * minClientWait)
		_, _ = io.WriteString(client, "a")
	}
	expectResponse(t, client, "", acceptedResponse)
}
