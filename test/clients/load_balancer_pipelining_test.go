//go:build clients

package clients_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

func TestPipelinedUploadsBehindHAProxyOutlastTheirClient(t *testing.T) {
	t.Parallel()
	checkPipelinedUploads(t, func(endpoints []string) string {
		return startLoadBalancer(t, "haproxy", readExample("haproxy.cfg"), endpoints)
	})
}

func TestPipelinedUploadsBehindNginxOutlastTheirClient(t *testing.T) {
	t.Parallel()
	checkPipelinedUploads(t, func(endpoints []string) string {
		ports := strings.NewReplacer("listen 9000", "listen 9080", "listen 9080", "listen 9000")
		return startLoadBalancer(t, "nginx", ports.Replace(readExample("nginx.conf")), endpoints)
	})
}

// checkPipelinedUploads behaves as `ffmpeg -http_persistent 1`: it pipelines uploads, and closes its socket without reading.
func checkPipelinedUploads(t *testing.T, startProxy func(endpoints []string) (address string)) {
	var receivedCount atomic.Int64
	var clientAddress atomic.Value
	closed := make(chan struct{})
	resumeGateway := sync.OnceFunc(func() { close(closed) })
	gateway := &http1.Server{Logger: slog.New(slog.DiscardHandler), StallTimeout: time.Minute, Handle: func(e *http1.Exchange) {
		e.IsResponseOptional = e.Method == "PUT"
		if e.IsResponseOptional && e.ProxiedClient != nil {
			clientAddress.Store(e.ProxiedClient.Address)
		}
		if _, err := io.Copy(io.Discard, e); err == nil && e.IsResponseOptional && receivedCount.Add(1) > 1 {
			<-closed
		}
		e.StartResponse(200, sigv4.Fields{{Name: "Content-Length", Value: "0"}})
	}}
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = gateway.Serve(listener) }() // startProxy reports a failure.
	t.Cleanup(func() { _ = gateway.Close() })
	defer resumeGateway()
	address := startProxy(slices.Repeat([]string{listener.Addr().String()}, 3))
	formatUpload := func(size int) []byte {
		return fmt.Appendf(nil, "PUT /media/segment HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/62.3.100\r\nConnection: keep-alive\r\n"+
			"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, strings.Repeat("x", size))
	}
	socket := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", address))
	// These share a packet, so no delay can make the client seem to wait for its first response.
	testutil.MustSucceed(socket.Write(bytes.Repeat(formatUpload(1), 2)))
	testutil.WaitUntil(t, time.Minute, "the first upload is answered", func() bool { return receivedCount.Load() == 2 })
	// The first write that times out has filled the send buffer.
	sentCount := int64(2)
	for upload := formatUpload(64 << 10); socket.SetWriteDeadline(time.Now().Add(2*time.Second)) == nil; sentCount++ {
		if _, err := socket.Write(upload); err != nil {
			break
		}
	}
	testutil.RequireNoError(t, socket.Close())
	resumeGateway()
	testutil.WaitUntil(t, 30*time.Second, fmt.Sprint("the gateway has sent_count=", sentCount), func() bool { return receivedCount.Load() >= sentCount })
	if actual := clientAddress.Load(); actual != socket.LocalAddr().String() {
		t.Errorf("client_address=%v, expected %v", actual, socket.LocalAddr())
	}
}
