package http1

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

// Each case has one delay of delayDuration, which must count toward the age only if the server has caused it.
func TestRequestAge(t *testing.T) {
	const delayDuration = 3 * time.Second
	for name, c := range map[string]struct {
		bodySize int
		// delayedStep is the step that the delay precedes.
		delayedStep        string
		isResponseOptional bool
		// expected tells whether the delay counts since the first byte, and since the last.
		expected string
	}{
		"accept queue":                       {10, "accept", false, "true true"},
		"accept queue and full buffers":      {pathBufferSize / 2, "accept", false, "true true"},
		"admission":                          {10, "handler", false, "true true"},
		"admission and full buffers":         {pathBufferSize / 2, "handler", false, "true true"},
		"body above all buffers":             {2*pathBufferSize + 1<<20, "handler", false, "true false"},
		"idle connection":                    {10, "head", false, "false false"},
		"slow client":                        {10, "body", false, "true false"},
		"optional response":                  {10, "handler", true, "true true"},
		"optional response and full buffers": {pathBufferSize / 2, "handler", true, "true false"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			delayStep := func(step string) {
				if step == c.delayedStep {
					time.Sleep(delayDuration)
				}
			}
			server := &Server{StallTimeout: time.Minute, MaxRequestAge: time.Hour, Logger: slog.Default(), Handle: func(e *Exchange) {
				e.IsResponseOptional = c.isResponseOptional
				delayStep("handler")
				testutil.MustSucceed(io.Copy(io.Discard, e))
				sinceFirstByte, sinceLastByte := e.MeasureAge()
				sendText(e, 200, fmt.Sprint(sinceFirstByte > delayDuration/2, sinceLastByte > delayDuration/2))
			}}
			listener := testutil.MustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
			client := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
			var tasks sync.WaitGroup
			defer tasks.Wait()
			defer server.Close()
			defer client.Close()
			tasks.Go(func() {
				delayStep("accept")
				_ = server.Serve(listener) // readResponse reports a failure.
			})
			delayStep("head")
			testutil.MustSucceed(fmt.Fprintf(client, "%sContent-Length: %d\r\n\r\n", putHead, c.bodySize))
			delayStep("body")
			testutil.MustSucceed(client.Write(make([]byte, c.bodySize)))
			if response := readResponse(t, bufio.NewReader(client)); response != "200 "+c.expected {
				t.Errorf("response=%q, expected %q", response, c.expected)
			}
		})
	}
}

// The client sends its request only after the handshake, which the server has delayed.
func TestRequestAgeIncludesDelayedHandshake(t *testing.T) {
	t.Parallel()
	const delayDuration = 2 * time.Second
	template := httptest.NewTLSServer(nil)
	defer template.Close()
	server := &Server{TLSConfig: template.TLS, StallTimeout: time.Minute, Logger: slog.Default(), Handle: func(e *Exchange) {
		_, sinceLastByte := e.MeasureAge()
		sendText(e, 200, fmt.Sprint(sinceLastByte > delayDuration/2))
	}}
	defer server.Close()
	listener := testutil.MustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	time.AfterFunc(delayDuration, func() { _ = server.Serve(listener) })
	dialer := tls.Dialer{Config: template.Client().Transport.(*http.Transport).TLSClientConfig}
	client := testutil.MustSucceed(dialer.DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer client.Close()
	testutil.MustSucceed(io.WriteString(client, putHead+"\r\n"))
	if response := readResponse(t, bufio.NewReader(client)); response != "200 true" {
		t.Errorf("response=%q, expected an age above %v", response, delayDuration/2)
	}
}

// A write that is dated too early would not refuse the delayed writes that it has overtaken.
func TestDelayBetweenRequestsDoesNotAgeTheNextOne(t *testing.T) {
	t.Parallel()
	const delayDuration = time.Second
	delayed, sent, arrivals := make(chan struct{}), make(chan struct{}), make(chan time.Time, 1)
	client := startServer(t, &Server{Handle: func(e *Exchange) {
		if e.Method == "GET" {
			e.connection.socket.onRead = sync.OnceFunc(func() {
				close(delayed)
				<-sent
			})
		} else {
			sinceFirstByte, _ := e.MeasureAge()
			arrivals <- time.Now().Add(-sinceFirstByte)
		}
		sendText(e, 200, "")
	}})()
	expectResponse(t, client, nextRequest, "200 ")
	<-delayed
	time.Sleep(delayDuration)
	sentAt := time.Now()
	testutil.MustSucceed(io.WriteString(client, putHead+"\r\n"))
	close(sent)
	if excessAge := sentAt.Sub(<-arrivals); excessAge > delayDuration/2 {
		t.Errorf("the request is dated excess_age=%v before it was sent", excessAge)
	}
}

func waitUntilReadable(t *testing.T, s *socket) {
	testutil.WaitUntil(t, testTimeout, "the socket has input", s.hasKernelInput)
}

// The first read of a request can open the receive window, after which the kernel shows only the receipt of the rest.
func TestDelayAfterResponseAgesTheNextRequest(t *testing.T) {
	t.Parallel()
	const delayDuration = 500 * time.Millisecond
	var client net.Conn
	sendInput := func(s *socket, input string) {
		testutil.MustSucceed(io.WriteString(client, input))
		waitUntilReadable(t, s)
	}
	ages := make(chan time.Duration, 1)
	dial, startServing := prepareServer(t, &Server{Handle: func(e *Exchange) {
		sendText(e, 200, "")
		if e.Method == "PUT" {
			_, sinceLastByte := e.MeasureAge()
			ages <- sinceLastByte
			return
		}
		s, readCount := e.connection.socket, 0
		sendInput(s, putHead)
		time.Sleep(delayDuration)
		s.onRead = func() {
			readCount++
			if readCount == 2 {
				sendInput(s, "\r\n")
			}
		}
	}})
	client = dial()
	testutil.MustSucceed(io.WriteString(client, nextRequest))
	startServing()
	if age := <-ages; age < delayDuration/2 {
		t.Errorf("age=%v, expected at least the delay of %v", age, delayDuration)
	}
}

func TestRequestBetweenSampleAndReadIsNotDatedByPreviousOne(t *testing.T) {
	t.Parallel()
	var client net.Conn
	var sentAt time.Time
	excessAges := make(chan time.Duration, 1)
	dial, startServing := prepareServer(t, &Server{Handle: func(e *Exchange) {
		s := e.connection.socket
		if e.RawPath == "/second" {
			excessAges <- sentAt.Sub(s.clock.arrivedAt)
		} else {
			time.Sleep(shortTimeout)
			sendOnce := sync.OnceFunc(func() {
				testutil.MustSucceed(io.WriteString(client, "GET /second HTTP/1.1\r\nHost: h\r\n\r\n"))
				waitUntilReadable(t, s)
			})
			sentAt = time.Now()
			s.input.onAttempt = func(descriptor uintptr) {
				s.sampleInput(descriptor)
				sendOnce()
			}
		}
		sendText(e, 200, "")
	}})
	client = dial()
	testutil.MustSucceed(io.WriteString(client, nextRequest))
	startServing()
	if excessAge := <-excessAges; excessAge > shortTimeout/2 {
		t.Errorf("the request is dated excess_age=%v before the response to the previous one", excessAge)
	}
}

func TestDelayedQueryDoesNotChangeReceiptTime(t *testing.T) {
	for _, isDelayedBeforeQuery := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			receivedAt, sleepOnce := time.Now(), sync.OnceFunc(func() { time.Sleep(time.Minute) })
			actual := measureReceiptTime(func() peerState {
				if isDelayedBeforeQuery {
					sleepOnce()
				}
				defer sleepOnce()
				return peerState{inputIdleDuration: time.Since(receivedAt)}
			})
			if !actual.Equal(receivedAt) {
				t.Errorf("is_delayed_before_query=%t: receipt_time=%v, expected %v", isDelayedBeforeQuery, actual, receivedAt)
			}
		})
	}
}
