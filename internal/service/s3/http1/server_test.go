package http1

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringstore/internal/service/s3/sigv4"
)

const (
	testTimeout  = 30 * time.Second
	shortTimeout = 200 * time.Millisecond
	nextRequest  = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
)

func sendText(e *Exchange, status int, text string) {
	e.StartResponse(status, sigv4.Fields{{Name: "Content-Length", Value: strconv.Itoa(len(text))}, {Name: "X-Invalid", Value: "a\r\n\r\nb"}})
	if e.Method != "HEAD" {
		_, _ = io.WriteString(e, text)
	}
}

// handleTestRequest echoes the target and the body, unless the path selects another behaviour.
func handleTestRequest(e *Exchange) {
	switch e.RawPath {
	case "/refuse":
		sendText(e, 403, "refused")
	case "/unsized":
		e.StartUnsizedResponse(200, nil)
		for _, text := range []string{"a", "", "bc"} {
			_, _ = io.WriteString(e, text)
		}
	case "/panic":
		panic("test")
	case "/short", "/long-body":
		e.StartResponse(200, sigv4.Fields{{Name: "Content-Length", Value: "8"}})
		_, _ = io.WriteString(e, e.RawPath)
	default:
		if body, err := io.ReadAll(e); err != nil {
			sendText(e, 422, err.Error())
		} else {
			sendText(e, 200, e.RawPath+e.RawQuery+string(body))
		}
	}
}

func startServer(t *testing.T, s *Server) (dial func() *net.TCPConn) {
	dial, startServing := prepareServer(t, s)
	startServing()
	return dial
}

// startServerWithRequest sends nextRequest before s accepts the connection, so that no StallTimeout can precede it.
func startServerWithRequest(t *testing.T, s *Server) *net.TCPConn {
	dial, startServing := prepareServer(t, s)
	client := dial()
	_, err := io.WriteString(client, nextRequest)
	startServing()
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func prepareServer(t *testing.T, s *Server) (dial func() *net.TCPConn, startServing func()) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s.Logger, s.StallTimeout = slog.New(slog.DiscardHandler), cmp.Or(s.StallTimeout, 2*testTimeout)
	if s.Handle == nil {
		s.Handle = handleTestRequest
	}
	startServing = func() {
		served := make(chan error)
		go func() { served <- s.Serve(listener) }()
		t.Cleanup(func() {
			if err := errors.Join(s.Close(), <-served); err != nil {
				t.Error(err)
			}
		})
	}
	return func() *net.TCPConn {
		client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		_ = client.SetDeadline(time.Now().Add(testTimeout))
		t.Cleanup(func() { _ = client.Close() })
		return client
	}, startServing
}

// readResponse returns the status, followed by the body if the status is 200, or "" at the end of the stream.
func readResponse(t *testing.T, reader *bufio.Reader) string {
	if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
		return ""
	}
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil {
		return "truncated"
	} else if response.StatusCode == 200 {
		return "200 " + string(body)
	}
	return strconv.Itoa(response.StatusCode)
}

func expectResponse(t *testing.T, client net.Conn, sent, expected string) {
	t.Helper()
	if _, err := io.WriteString(client, sent); err != nil {
		t.Fatal(err)
	}
	if actual := readResponse(t, bufio.NewReader(client)); actual != expected {
		t.Fatalf("response=%.80q, expected %.80q", actual, expected)
	}
}

const putHead = "PUT / HTTP/1.1\r\nHost: h\r\n"

// framingTests maps a request to its responses, joined by "|", when nextRequest is pipelined behind it.
var framingTests = map[string]string{
	"GET /a/../b%2F?c=d HTTP/1.1\r\nhOsT:\th \r\n\r\n":         "200 /a/../b%2Fc=d|200 /next",
	"GET http://h/a?b HTTP/1.1\r\nHost: other\r\n\r\n":         "200 /ab|200 /next",
	"GET /unsized HTTP/1.1\r\nHost: h\r\n\r\n":                 "200 abc|200 /next",
	"GET /unsized HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n":  "200 abc",
	"GET / HTTP/1.0\r\n\r\n":                                   "200 /",
	"GET / HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n":         "200 /|200 /next",
	putHead + "Connection: a, Close\r\n\r\n":                   "200 /",
	putHead + "Content-Length: 3\r\n\r\nabc\r\n":               "200 /abc|200 /next",
	putHead + "Expect: 100-continue\r\n\r\n":                   "100|200 /|200 /next",
	putHead + "A: " + strings.Repeat("a", 16<<10) + "\r\n\r\n": "200 /|200 /next",

	putHead + "Transfer-Encoding: Chunked\r\n\r\n1;x=y\r\na\r\n2\r\nbc\r\n0\r\nT: v\r\n\r\n": "200 /abc|200 /next",
	putHead + "Transfer-Encoding: chunked\r\n\r\n1\r\nabc\r\n0\r\n\r\n":                      "422",
	putHead + "Transfer-Encoding: chunked\r\n\r\n0\r\n":                                      "422",
	putHead + "Content-Length: 999\r\n\r\n":                                                  "422",

	"PUT /refuse HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\n\r\nabc":                      "403|200 /next",
	"PUT /refuse HTTP/1.1\r\nHost: h\r\nContent-Length: 9999999\r\n\r\n":                   "403",
	"PUT /refuse HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n":                "403",
	"PUT /refuse HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\n": "403",
	"GET /panic HTTP/1.1\r\nHost: h\r\n\r\n":                                               "",
	"GET /short HTTP/1.1\r\nHost: h\r\n\r\n":                                               "truncated",
	"GET /long-body HTTP/1.1\r\nHost: h\r\n\r\n":                                           "",

	putHead + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n": "400",
	putHead + "Content-Length: 0\r\nContent-Length: 1\r\n\r\n":                   "400",
	putHead + "Content-Length: +0\r\n\r\n":                                       "400",
	putHead + "Content-Length: 9223372036854775808\r\n\r\n":                      "400",
	putHead + "Content-Length : 0\r\n\r\n":                                       "400",
	putHead + "Transfer-Encoding: gzip, chunked\r\n\r\n":                         "501",
	putHead + "Transfer-Encoding: chun\u212aed\r\n\r\n":                          "501",
	putHead + "A: b\r\n c: d\r\n\r\n":                                            "400",
	putHead + "A: b\nC: d\r\n\r\n":                                               "400",
	putHead + "A: b\rC: d\r\n\r\n":                                               "400",
	putHead + "A: \x00\r\n\r\n":                                                  "400",
	putHead + "Host: h\r\n\r\n":                                                  "400",
	putHead + "Expect: other\r\n\r\n":                                            "200 /|200 /next",
	putHead + strings.Repeat("A: b\r\n", MaxHeadSize/6) + "\r\n":                 "431",
	putHead + strings.Repeat("A:\r\n", maxFieldCount) + "\r\n":                   "431",

	"PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n": "501",
	"GET / HTTP/1.1\r\n\r\n":                               "400",
	"GET / HTTP/1.1\r\nHost: a/b\r\n\r\n":                  "400",
	"GET /a b HTTP/1.1\r\nHost: h\r\n\r\n":                 "400",
	"GET a HTTP/1.1\r\nHost: h\r\n\r\n":                    "400",
	"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n":                     "505",
}

func TestFraming(t *testing.T) {
	dial := startServer(t, &Server{})
	for request, expected := range framingTests {
		client := dial()
		if _, err := io.WriteString(client, request+nextRequest); errors.Join(err, client.CloseWrite()) != nil {
			t.Fatal(err)
		}
		var responses []string
		for reader := bufio.NewReader(client); !slices.Contains(responses, ""); {
			responses = append(responses, readResponse(t, reader))
		}
		if actual := strings.Join(responses[:len(responses)-1], "|"); actual != expected {
			t.Errorf("request=%.120q: responses=%q, expected %q", request, actual, expected)
		}
	}
}

// FuzzRequest requires that net/http finds the same body and the same next request whenever both parsers
// accept the head.
func FuzzRequest(f *testing.F) {
	for request := range framingTests {
		f.Add(request + nextRequest)
	}
	f.Fuzz(func(t *testing.T, input string) {
		describe := func(method string, body, rest io.Reader) (string, error) {
			bodyBytes, err := io.ReadAll(body)
			restBytes, _ := io.ReadAll(rest)
			return fmt.Sprintf("%s %q %q", method, bodyBytes, restBytes), err
		}
		e := &Exchange{connection: &connection{server: &Server{}}, response: response{hasStarted: true}}
		reader := bufio.NewReader(strings.NewReader(input))
		referenceReader := bufio.NewReaderSize(strings.NewReader(input), 2*MaxHeadSize)
		reference, referenceErr := http.ReadRequest(referenceReader)
		if e.readRequest(reader) != nil || referenceErr != nil {
			return
		}
		actual, err := describe(e.Method, e, reader)
		if expected, referenceErr := describe(reference.Method, reference.Body, referenceReader); err == nil &&
			(referenceErr != nil || actual != expected) {
			t.Errorf("parsed %s, expected %s with error=%v", actual, expected, referenceErr)
		}
	})
}

func TestContinuePrecedesBody(t *testing.T) {
	client := startServer(t, &Server{})()
	expectResponse(t, client, putHead+"Content-Length: 3\r\nExpect: 100-continue\r\n\r\n", "100")
	expectResponse(t, client, "abc", "200 /abc")
}

func TestStalledRequests(t *testing.T) {
	dial := startServer(t, &Server{StallTimeout: shortTimeout})
	expectResponse(t, dial(), "", "")
	expectResponse(t, dial(), putHead, "")
	for _, prefix := range []string{putHead + "A: ", putHead + "Content-Length: 99999\r\n\r\n"} {
		client := dial()
		_, err := io.WriteString(client, prefix)
		for ; err == nil; time.Sleep(shortTimeout / 10) {
			_, err = io.WriteString(client, "a")
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("prefix=%q: the server kept a client that sends one byte at a time", prefix)
		}
	}
}

func TestStalledResponse(t *testing.T) {
	failures := make(chan error, 1)
	startServerWithRequest(t, &Server{StallTimeout: shortTimeout, Handle: func(e *Exchange) {
		e.StartResponse(200, sigv4.Fields{{Name: "Content-Length", Value: "999999999999"}})
		var err error
		for chunk := make([]byte, 1<<20); err == nil; {
			_, err = e.Write(chunk)
		}
		failures <- err
	}})
	if err := <-failures; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error=%v, expected a timeout", err)
	}
}

// The deadline that an earlier wait has left on the socket must not end a later, longer one.
func TestIdleConnectionOutlastsStallTimeout(t *testing.T) {
	const stallTimeout = 10 * shortTimeout
	client := startServer(t, &Server{StallTimeout: stallTimeout})()
	expectResponse(t, client, putHead+"Content-Length: 1\r\nExpect: 100-continue\r\n\r\n", "100")
	time.Sleep(stallTimeout / 50)
	expectResponse(t, client, "a", "200 /a")
	time.Sleep(stallTimeout + shortTimeout)
	expectResponse(t, client, nextRequest, "200 /next")
}

func TestShutdownFinishesRequests(t *testing.T) {
	s := &Server{}
	dial := startServer(t, s)
	idle, busy := dial(), dial()
	expectResponse(t, idle, nextRequest, "200 /next")
	expectResponse(t, busy, putHead+"Content-Length: 1\r\nExpect: 100-continue\r\n\r\n", "100")
	finished := make(chan error, 1)
	go func() { finished <- s.Shutdown(context.Background()) }()
	expectResponse(t, idle, "", "")
	if len(finished) > 0 {
		t.Fatal("Shutdown returned during a request")
	}
	expectResponse(t, busy, "a", "200 /a")
	expectResponse(t, busy, "", "")
	if err := <-finished; err != nil {
		t.Error(err)
	}
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	dial := startServer(t, &Server{TLSConfig: issuer.TLS})
	config := issuer.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	client := tls.Client(dial(), config)
	for _, size := range []int{0, maxJoinedSize - 1, maxJoinedSize, 3*maxTLSBatchSize + 1} {
		body := strings.Repeat("abcdefg", size)[:size]
		expectResponse(t, client, fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", putHead, size, body), "200 /"+body)
	}
	expectResponse(t, dial(), nextRequest, "400")
}
