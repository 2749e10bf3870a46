package s3

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/service/s3/http1"
	"ringstore/internal/testing/testutil"
)

// dialPersistentFFmpeg returns a function that pipelines requests, such as "PUT key", as `ffmpeg -http_persistent 1` does.
func (f *fixture) dialPersistentFFmpeg() (sendRequests func(requests ...string)) {
	socket := testutil.MustSucceed(new(net.Dialer).DialContext(f.Context(), "tcp", strings.TrimPrefix(f.endpoint, "http://")))
	f.Cleanup(func() { _ = socket.Close() })
	return func(requests ...string) {
		var data []byte
		for _, request := range requests {
			method, key, _ := strings.Cut(request, " ")
			data = fmt.Appendf(data, "%s /%s/%s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: Lavf/62.3.100\r\nConnection: keep-alive\r\n"+
				"Transfer-Encoding: chunked\r\n\r\n%s0\r\n\r\n", method, f.bucket, key, map[string]string{"PUT": "5\r\nvideo\r\n"}[method])
		}
		testutil.MustSucceed(socket.Write(data))
	}
}

func (f *fixture) waitUntilStored(key string) {
	testutil.WaitUntil(f.T, time.Minute, key+" is stored", func() bool { return f.send("HEAD", "/"+key, "").status == 200 })
}

// startDelayingGateway also returns a function that opens a connection whose first request has started, and waits for resumeRequests.
func (f *fixture) startDelayingGateway() (gateway *fixture, dialDelayed func(...string) (sendRequests func(...string), resumeRequests func())) {
	f.putPolicy(formatObjectStatement("Allow", "*", ""))
	var nextDelay atomic.Pointer[chan struct{}]
	delayed, started := *f, make(chan struct{})
	delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, func() {
		if resumed := nextDelay.Swap(nil); resumed != nil {
			started <- struct{}{}
			<-*resumed
		}
	}}
	delayed.startServer(ServerOptions{MaxRequestAge: time.Hour})
	return &delayed, func(firstRequests ...string) (func(...string), func()) {
		resumed, sendRequests := make(chan struct{}), delayed.dialPersistentFFmpeg()
		nextDelay.Store(&resumed)
		sendRequests(firstRequests...)
		<-started
		return sendRequests, sync.OnceFunc(func() { close(resumed) })
	}
}

// testPersistentFFmpegDeletes delays the connection of the uploads until that of the deletions has been served.
func testPersistentFFmpegDeletes(f *fixture) {
	delayed, dialDelayed := f.startDelayingGateway()
	sendUploads, resumeUploads := dialDelayed("PUT first")
	defer resumeUploads()
	sendDeletions := delayed.dialPersistentFFmpeg()
	sendDeletions("DELETE first", "DELETE second", "DELETE reused", "DELETE later", "PUT end-of-deletions")
	f.waitUntilStored("end-of-deletions")
	// These arrive after their DELETEs, as from a full send buffer.
	sendUploads("PUT second", "PUT reused", "PUT reused", "PUT end-of-backlog")
	resumeUploads()
	f.waitUntilStored("end-of-backlog")
	f.send("GET", "/first", "").expect("404 NoSuchKey")
	f.send("GET", "/second", "").expect("404 NoSuchKey")
	f.send("GET", "/reused", "").expect("200", "video")

	// An upload that follows an idle period was in no backlog.
	time.Sleep(2 * clientTimeout)
	sendUploads("PUT later")
	f.waitUntilStored("later")
}

// testReconnectedFFmpegDeletes opens the connection of the deletions first, as ffmpeg does when it leaves a stopping gateway.
func testReconnectedFFmpegDeletes(f *fixture) {
	delayed, dialDelayed := f.startDelayingGateway()
	delayed.dialPersistentFFmpeg()("PUT earlier-job")
	f.waitUntilStored("earlier-job")
	sendDeletions := delayed.dialPersistentFFmpeg()
	sendDeletions("DELETE before-connection", "PUT end-of-earlier-deletions")
	f.waitUntilStored("end-of-earlier-deletions")
	time.Sleep(4 * http1.ArrivalResolution)
	sendUploads, resumeUploads := dialDelayed("PUT first")
	defer resumeUploads()
	sendDeletions("DELETE second", "DELETE earlier-job", "PUT end-of-deletions")
	f.waitUntilStored("end-of-deletions")
	sendUploads("PUT second", "PUT earlier-job", "PUT before-connection", "PUT end-of-backlog")
	resumeUploads()
	f.waitUntilStored("end-of-backlog")
	f.send("GET", "/second", "").expect("404 NoSuchKey")
	f.send("GET", "/earlier-job", "").expect("200", "video")
	f.send("GET", "/before-connection", "").expect("200", "video")
}

// testRefusedFFmpegSuccessor delays an upload until the next one of its key has failed its condition.
func testRefusedFFmpegSuccessor(f *fixture) {
	// The PUT of another client would overtake a write of ffmpeg that arrives directly after it.
	time.Sleep(clientTimeout)
	delayed, dialDelayed := f.startDelayingGateway()
	_, resumeUploads := dialDelayed("PUT key", "PUT end-of-backlog")
	defer resumeUploads()
	time.Sleep(4 * http1.ArrivalResolution)
	delayed.send("PUT", "/key", "refused", "user-agent: Lavf/62.3.100", "if-none-match: *").expect("412 PreconditionFailed")
	resumeUploads()
	f.waitUntilStored("end-of-backlog")
	f.send("GET", "/key", "").expect("200", "video")
}

// testReceivedFFmpegBacklog lets another client replace a key whose upload waits at the gateway, while later ones still arrive.
func testReceivedFFmpegBacklog(f *fixture) {
	delayed, dialDelayed := f.startDelayingGateway()
	// A connection that precedes Serve has no timestamps of packets.
	delayed.send("HEAD", "/key", "").expect("200")
	sendUploads, resumeUploads := dialDelayed("PUT first", "PUT second")
	defer resumeUploads()
	f.send("PUT", "/second", "edited").expect("200")
	time.Sleep(4 * http1.ArrivalResolution)
	sendUploads("PUT end-of-backlog")
	resumeUploads()
	f.waitUntilStored("end-of-backlog")
	f.send("GET", "/second", "").expect("200", "edited")
}

// testPersistentFFmpegBacklog lets another client replace a key whose last upload is still in the backlog of a connection.
func testPersistentFFmpegBacklog(f *fixture) {
	_, dialDelayed := f.startDelayingGateway()
	sendUploads, resumeUploads := dialDelayed("PUT first")
	defer resumeUploads()
	f.send("PUT", "/first", "edited").expect("200")
	time.Sleep(4 * http1.ArrivalResolution)
	// These arrive after that PUT, as from a full send buffer.
	sendUploads("PUT first", "PUT end-of-backlog")
	resumeUploads()
	f.waitUntilStored("end-of-backlog")
	testutil.ExpectFailure(f.T, "an upload from ffmpeg's send buffer replaces a later PUT", f.send("GET", "/first", "").body != "edited")
}

// testLaggingFFmpegDelete commits an upload from a connection's backlog before the DELETE that was received ahead of it.
func testLaggingFFmpegDelete(f *fixture) {
	_, dialDelayed := f.startDelayingGateway()
	sendUploads, resumeUploads := dialDelayed("PUT first")
	defer resumeUploads()
	sendDeletions, resumeDeletions := dialDelayed("DELETE second")
	defer resumeDeletions()
	sendDeletions("PUT end-of-deletions")
	time.Sleep(time.Second)
	sendUploads("PUT second")
	resumeUploads()
	f.waitUntilStored("second")
	resumeDeletions()
	f.waitUntilStored("end-of-deletions")
	f.send("GET", "/second", "").expect("404 NoSuchKey")
}

// The upload is received after its DELETE, and reaches its commit before it.
func TestPipelinedUploadDoesNotSupersedeItsDelete(t *testing.T) {
	arrivals, resumed := make(chan http1.Arrival, 3), make(chan struct{})
	server := &http1.Server{Logger: slog.New(slog.DiscardHandler), StallTimeout: time.Minute, Handle: func(e *http1.Exchange) {
		e.IsResponseOptional = true
		_, _ = io.Copy(io.Discard, e) // A failure shows in the order.
		arrivals <- e.DescribeArrival()
		<-resumed
		e.StartResponse(204, nil)
	}}
	listener := testutil.MustSucceed(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	f := &fixture{T: t, endpoint: listener.Addr().String(), bucket: "media"}
	sendUploads := f.dialPersistentFFmpeg()
	sendUploads("PUT first")
	<-arrivals
	f.dialPersistentFFmpeg()("DELETE second")
	deletion := <-arrivals
	time.Sleep(4 * http1.ArrivalResolution)
	sendUploads("PUT second")
	close(resumed)
	var key unawaitedHistory
	key.recordArrival(<-arrivals, false)
	key.recordArrival(deletion, true)
	checkEqual(f, "the DELETE is superseded", key.isSuperseded(deletion), false)
}
