package s3

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/testing/testutil"
)

// The work ends only after the client has received several spaces, which other clients get once an hour.
func TestCppKeepAliveRepeatsDuringWork(t *testing.T) {
	received := make(chan struct{})
	server := &Server{StallTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler), Handle: func(exchange *http1.Exchange) {
		r := &response{exchange: exchange, request: &request{startedAt: time.Now().Add(-cppMaxSilence)}}
		r.request.Headers = exchange.Headers
		r.runWithKeepAlive(time.Hour, func() { <-received })
	}}
	listener, served := testutil.MustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	defer func() {
		close(received)
		testutil.RequireNoError(t, cmp.Or(server.Close(), <-served))
	}()

	copyRequest := testutil.MustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+listener.Addr().String(), nil))
	copyRequest.Header.Set("User-Agent", "aws-sdk-cpp/1.11.587 ua/2.1")
	copyResponse, err := (&http.Client{Timeout: time.Minute}).Do(copyRequest)
	testutil.RequireNoError(t, err)
	defer copyResponse.Body.Close()
	expected := s3xml.Declaration + "<!--" + strings.Repeat(" ", 3)
	body, err := io.ReadAll(io.LimitReader(copyResponse.Body, int64(len(expected))))
	if string(body) != expected {
		t.Errorf("body=%q error=%v, expected %q", body, err, expected)
	}
}

// readCppCopyResponse returns the body of an HTTP/1.0 response that has started early. Only the end of the connection delimits it.
func readCppCopyResponse(t *testing.T, finish func(*response)) string {
	server := &Server{StallTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler), Handle: func(exchange *http1.Exchange) {
		r := &response{exchange: exchange, request: &request{startedAt: time.Now().Add(-cppMaxSilence)}, permit: new(admission.Permit)}
		r.request.Headers = exchange.Headers
		r.runWithKeepAlive(time.Hour, func() {})
		finish(r)
	}}
	listener, served := testutil.MustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	defer func() { testutil.RequireNoError(t, cmp.Or(server.Close(), <-served)) }()
	connection := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer connection.Close()
	testutil.MustSucceed(io.WriteString(connection, "PUT /copy HTTP/1.0\r\nHost: a\r\nUser-Agent: aws-sdk-cpp/1.11.587\r\n\r\n"))
	copyResponse, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.RequireNoError(t, err)
	defer copyResponse.Body.Close()
	return string(testutil.MustSucceed(io.ReadAll(copyResponse.Body)))
}

func TestCppCopyResponseWithoutResultIsIllFormed(t *testing.T) {
	body := readCppCopyResponse(t, func(*response) {})
	var syntaxErr *xml.SyntaxError
	if err := xml.NewDecoder(strings.NewReader(body)).Decode(new(struct{})); !errors.As(err, &syntaxErr) {
		t.Errorf("body=%q has error=%v, expected a syntax error", body, err)
	}
}

func TestCppCopyResponseWithResultIsWellFormed(t *testing.T) {
	body := readCppCopyResponse(t, func(r *response) { _ = r.send(200, []byte(s3xml.Declaration+"<CopyObjectResult/>")) })
	var root struct{ XMLName xml.Name }
	if err := xml.Unmarshal([]byte(body), &root); err != nil || root.XMLName.Local != "CopyObjectResult" {
		t.Errorf("body=%q has root=%q error=%v, expected CopyObjectResult", body, root.XMLName.Local, err)
	}
}
