//go:build clients

package clients_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// startNginx passes each PUT or DELETE whose body is complete to handleUpload.
func startNginx(t *testing.T, handleUpload func(*http.Request)) (sendRequest func([]byte) net.Conn) {
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil && request.Method != http.MethodGet {
			handleUpload(request)
		}
	}))
	t.Cleanup(gateway.Close)
	address := startLoadBalancer(t, "nginx", readExample("nginx.conf"), slices.Repeat([]string{gateway.Listener.Addr().String()}, 3))
	return func(request []byte) net.Conn {
		socket := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", address))
		testutil.MustSucceed(socket.Write(request))
		return socket
	}
}

func TestNginxForwardsUploadsOfFFmpegAfterItsClose(t *testing.T) {
	t.Parallel()
	const uploadCount, target = 50, "/media//a%2Fb/../segment?x-id=PutObject"
	var receivedCount atomic.Int64
	sendRequest := startNginx(t, func(request *http.Request) {
		if request.RequestURI == target && request.Host == "h" && request.Header.Get("X-Forwarded-For") == "127.0.0.1" {
			receivedCount.Add(1)
		}
	})
	for _, connectionHeader := range []string{"close", "keep-alive"} {
		upload := strings.NewReplacer("/media/segment", target, "keep-alive", connectionHeader).Replace(string(formatFFmpegUpload(1)))
		for range uploadCount {
			testutil.RequireNoError(t, sendRequest([]byte(upload)).Close())
		}
	}
	testutil.WaitUntil(t, time.Minute, "the gateway has all uploads", func() bool { return receivedCount.Load() == 2*uploadCount })
}

// The last request gets a response in each case, and ends the connection.
func TestNginxOmitsOnlyResponsesToPipelinedWritesOfFFmpeg(t *testing.T) {
	t.Parallel()
	const lastRequest = "GET /-/ready HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n"
	sendRequest := startNginx(t, func(*http.Request) {})
	for _, testCase := range []struct {
		original, replacement string
		expectedCount         int
	}{
		{"PUT", "PUT", 1},
		{"PUT", "DELETE", 1},
		{"PUT", "GET", 2},
		{"Lavf/", "other/", 2},
		{"Host: h", "Host: h\r\nExpect: 100-continue", 2},
		{"Host: h", "Host: h\r\nVia: 1.1 proxy", 2},
		{"Host: h", "Host: h\r\nX-Forwarded-For: 192.0.2.1", 2},
	} {
		socket := sendRequest([]byte(strings.Replace(string(formatFFmpegUpload(1)), testCase.original, testCase.replacement, 1) + lastRequest))
		testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		output := testutil.MustSucceed(io.ReadAll(socket))
		testutil.RequireNoError(t, socket.Close())
		if responseCount := bytes.Count(output, []byte("HTTP/1.1 200")); responseCount != testCase.expectedCount {
			t.Errorf("replacement=%q response_count=%d, expected %d", testCase.replacement, responseCount, testCase.expectedCount)
		}
	}
}

// A gateway cancels the write of such a client.
func TestNginxForwardsCloseOfOtherClients(t *testing.T) {
	t.Parallel()
	var hasStarted, isCanceled atomic.Bool
	sendRequest := startNginx(t, func(request *http.Request) {
		hasStarted.Store(true)
		select {
		case <-request.Context().Done():
			isCanceled.Store(true)
		case <-t.Context().Done():
		}
	})
	socket := sendRequest(bytes.Replace(formatFFmpegUpload(1), []byte("Lavf/"), []byte("other/"), 1))
	testutil.WaitUntil(t, time.Minute, "the gateway has the upload", hasStarted.Load)
	testutil.RequireNoError(t, socket.Close())
	// nginx would also close after its proxy_read_timeout of 60 s.
	testutil.WaitUntil(t, 45*time.Second, "the gateway has seen the close", isCanceled.Load)
}

// DASH starts the PUT of a segment before it has the body. A lingering close would accept and discard the next 30 s of the stream.
func TestNginxResetsFFmpegConnectionAfterGatewayFailure(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			testutil.MustSucceed(io.ReadFull(request.Body, make([]byte, 1)))
			connection, _, _ := http.NewResponseController(writer).Hijack()
			hasFailed.Store(connection.Close() == nil)
		}
	}))
	t.Cleanup(gateway.Close)
	// These timeouts exceed the test's, so that the end of a lingering close cannot satisfy it.
	configuration := strings.Replace(readExample("nginx.conf"), "merge_slashes off;",
		"merge_slashes off; lingering_time 1h; lingering_timeout 1h;", 1)
	address := startLoadBalancer(t, "nginx", configuration, slices.Repeat([]string{gateway.Listener.Addr().String()}, 3))
	socket := sendOnNewConnection(address, strings.TrimSuffix(string(formatFFmpegUpload(1)), "0\r\n\r\n"))
	defer socket.Close()
	testutil.WaitUntil(t, time.Minute, "the gateway has closed its connection", hasFailed.Load)
	testutil.WaitUntil(t, time.Minute, "a write of the incomplete body fails", func() bool {
		_, err := io.WriteString(socket, "1\r\nx\r\n")
		return err != nil
	})
}
