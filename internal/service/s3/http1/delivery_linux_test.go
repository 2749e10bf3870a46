package http1

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// The client reads twice the minimum, which frees too little of the send buffer to make the socket writable.
func TestSlowDownloadAboveMinimumRate(t *testing.T) {
	const bodySize, slowReadCount = 16 << 20, 20
	body := strings.Repeat("a", bodySize)
	client := startServerWithRequest(t, &Server{StallTimeout: shortTimeout, Handle: func(e *Exchange) { sendText(e, 200, body) }})
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	// A late read shortens the next sleeps, so that delays by the host do not add up to a lower rate.
	nextReadAt := time.Now()
	for range slowReadCount {
		if _, err := io.CopyN(io.Discard, response.Body, 2*minProgressBytes); err != nil {
			t.Fatal(err)
		}
		nextReadAt = nextReadAt.Add(shortTimeout)
		time.Sleep(time.Until(nextReadAt))
	}
	if byteCount, err := io.Copy(io.Discard, response.Body); err != nil {
		t.Errorf("the body ended after byte_count=%d more: %v", byteCount, err)
	}
}
