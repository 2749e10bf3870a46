//go:build clients

package clients_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// The client behaves as `ffmpeg -http_persistent 1`: it pipelines uploads, and closes its socket with a response unread.
func TestPipelinedUploadsBehindHAProxyOutlastTheirClient(t *testing.T) {
	t.Parallel()
	var receivedCount atomic.Int64
	closed := make(chan struct{})
	resumeGateway := sync.OnceFunc(func() { close(closed) })
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil && request.Method == http.MethodPut && receivedCount.Add(1) > 1 {
			<-closed
		}
	}))
	t.Cleanup(gateway.Close)
	defer resumeGateway()
	address := startLoadBalancer(t, "haproxy", readExample("haproxy.cfg"), slices.Repeat([]string{gateway.Listener.Addr().String()}, 3))
	const uploadSize = 64 << 10
	upload := fmt.Appendf(nil, "PUT /media/segment HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/62.3.100\r\nConnection: keep-alive\r\n"+
		"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", uploadSize, strings.Repeat("x", uploadSize))
	socket := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", address))
	testutil.MustSucceed(socket.Write(upload))
	testutil.MustSucceed(socket.Read(make([]byte, 1)))
	// The first write that times out has filled the send buffer.
	sentCount := int64(1)
	for ; sentCount < 3 || socket.SetWriteDeadline(time.Now().Add(2*time.Second)) == nil; sentCount++ {
		if _, err := socket.Write(upload); err != nil {
			break
		}
	}
	testutil.RequireNoError(t, socket.Close())
	resumeGateway()
	time.Sleep(3 * time.Second)
	t.Logf("sent_count=%d received_count=%d", sentCount, receivedCount.Load())
	testutil.ExpectFailure(t, "the uploads in the client's send buffer are lost behind HAProxy", receivedCount.Load() < sentCount)
}
