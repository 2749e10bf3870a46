//go:build clients

package clients_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

const ffmpegUploadFormat = "PUT /media/segment HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/62.3.100\r\nConnection: keep-alive\r\n" +
	"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"

func formatFFmpegUpload(size int) []byte {
	return fmt.Appendf(nil, ffmpegUploadFormat, size, strings.Repeat("x", size))
}

// swapPorts makes startLoadBalancer return the address of the TCP port.
var swapPorts = strings.NewReplacer("bind :9000", "bind :9080", "bind :9080", "bind :9000", "listen 9000", "listen 9080", "listen 9080", "listen 9000")

// slowStart follows an upload that precedes the burst, and whose response is therefore sent.
type slowStart func(socket *net.TCPConn)

// keepResponseUnread waits until the response has arrived.
func keepResponseUnread(socket *net.TCPConn) {
	testutil.MustSucceed(0, testutil.MustSucceed(socket.SyscallConn()).Read(func(descriptor uintptr) bool {
		_, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		return err == nil
	}))
}

// discardResponse reads as ffmpeg does after its next upload.
func discardResponse(socket *net.TCPConn) { testutil.MustSucceed(socket.Read(make([]byte, 1024))) }

func TestPipelinedUploadsThroughTCPPortOutlastTheirClient(t *testing.T) {
	for program, example := range map[string]string{"haproxy": "haproxy.cfg", "nginx": "nginx.conf"} {
		for name, start := range map[string]slowStart{"no response": nil, "discarded response": discardResponse} {
			t.Run(program+","+name, func(t *testing.T) {
				t.Parallel()
				hasAllUploads, hasClientAddress := pipelineUploads(t, program, swapPorts.Replace(readExample(example)), start)
				testutil.WaitUntil(t, 30*time.Second, "the gateway has all uploads", hasAllUploads)
				if !hasClientAddress {
					t.Error("the gateway has not received the address of the client, or also a statement on TLS")
				}
			})
		}
	}
}

func TestPipelinedUploadsBehindNginxOutlastTheirClient(t *testing.T) {
	t.Parallel()
	hasAllUploads, _ := pipelineUploads(t, "nginx", readExample("nginx.conf"), nil)
	testutil.WaitUntil(t, time.Minute, "the gateway has all uploads", hasAllUploads)
}

func TestPipelinedUploadsBehindHAProxyOutlastTheirClient(t *testing.T) {
	for name, start := range map[string]slowStart{"no earlier response": nil, "unread response": keepResponseUnread} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasAllUploads, _ := pipelineUploads(t, "haproxy", readExample("haproxy.cfg"), start)
			time.Sleep(2 * time.Second)
			testutil.ExpectFailure(t, "the uploads in the client's send buffer are lost behind a proxy in HTTP mode", !hasAllUploads())
		})
	}
}

// A stopping gateway ends each connection after one response.
func TestLiveStreamOutlastsTheConnectionToItsGateway(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // A failure shows in the response.
		writer.Header().Set("Connection", "close")
	}))
	t.Cleanup(gateway.Close)
	address := startLoadBalancer(t, "haproxy", readExample("haproxy.cfg"), slices.Repeat([]string{gateway.Listener.Addr().String()}, 3))
	socket := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", address))
	defer socket.Close()
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	reader := bufio.NewReader(socket)
	for index := range 3 {
		testutil.MustSucceed(socket.Write(formatFFmpegUpload(1)))
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("upload_index=%d response=%v error=%v", index, response, err)
		}
	}
}

func TestLiveStreamOutlastsDefaultRequestLimitOfNginx(t *testing.T) {
	t.Parallel()
	var receivedCount atomic.Int64
	sendRequest := startNginx(t, func(*http.Request) { receivedCount.Add(1) })
	const uploadCount = 1001
	socket := sendRequest(bytes.Repeat(formatFFmpegUpload(1), uploadCount))
	defer socket.Close()
	testutil.WaitUntil(t, 3*time.Minute, "the gateway has all uploads", func() bool { return receivedCount.Load() == uploadCount })
}

// pipelineUploads behaves as `ffmpeg -http_persistent 1`: it pipelines uploads, and closes its socket without reading.
func pipelineUploads(t *testing.T, program, configuration string, start slowStart) (hasAllUploads func() bool, hasClientAddress bool) {
	var receivedCount atomic.Int64
	var clientAddress atomic.Value
	closed := make(chan struct{})
	resumeGateway := sync.OnceFunc(func() { close(closed) })
	gateway := &http1.Server{Logger: slog.New(slog.DiscardHandler), StallTimeout: time.Minute, Handle: func(e *http1.Exchange) {
		e.IsResponseOptional = e.Method == "PUT"
		// A proxy that ends no TLS must not state that its client has none.
		if e.IsResponseOptional && e.ProxiedClient != nil && e.ProxiedClient.IsSecure == nil {
			clientAddress.Store(e.ProxiedClient.Address)
		}
		if _, err := io.Copy(io.Discard, e); err == nil && e.IsResponseOptional && receivedCount.Add(1) > 1 {
			<-closed
		}
		e.StartResponse(200, sigv4.Fields{{Name: "Content-Length", Value: "0"}})
	}}
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = gateway.Serve(listener) }() // startLoadBalancer reports a failure.
	t.Cleanup(func() { _ = gateway.Close() })
	defer resumeGateway()
	address := startLoadBalancer(t, program, configuration, slices.Repeat([]string{listener.Addr().String()}, 3))
	socket := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", address))
	if start != nil {
		receivedCount.Store(-1)
		testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
		testutil.MustSucceed(socket.Write(formatFFmpegUpload(1)))
		start(socket.(*net.TCPConn))
	}
	// These share a packet, so no delay can make the client seem to wait for its first response.
	testutil.MustSucceed(socket.Write(bytes.Repeat(formatFFmpegUpload(1), 2)))
	testutil.WaitUntil(t, time.Minute, "the first upload is answered", func() bool { return receivedCount.Load() == 2 })
	// The first write that times out has filled the send buffer.
	sentCount := int64(2)
	for upload := formatFFmpegUpload(64 << 10); socket.SetWriteDeadline(time.Now().Add(2*time.Second)) == nil; sentCount++ {
		if _, err := socket.Write(upload); err != nil {
			break
		}
	}
	testutil.RequireNoError(t, socket.Close())
	resumeGateway()
	return func() bool { return receivedCount.Load() >= sentCount }, clientAddress.Load() == socket.LocalAddr().String()
}
