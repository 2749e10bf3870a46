//go:build clients

package clients_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// startNginx passes each PUT whose body is complete to handleUpload.
func startNginx(t *testing.T, handleUpload func(*http.Request)) (sendRequest func([]byte) net.Conn) {
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil && request.Method == http.MethodPut {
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
	for range uploadCount {
		testutil.RequireNoError(t, sendRequest(bytes.Replace(formatFFmpegUpload(1), []byte("/media/segment"), []byte(target), 1)).Close())
	}
	testutil.WaitUntil(t, time.Minute, "the gateway has all uploads", func() bool { return receivedCount.Load() == uploadCount })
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
