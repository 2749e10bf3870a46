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
