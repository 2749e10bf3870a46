package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestDelayedRequests(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true})
	dependencies := connectGateway(t, cluster)
	for name, run := range map[string]func(*fixture){
		"closed-connection": testClosedConnection, "expired-request": testExpiredRequest, "long-work": testLongWork,
		"long-copy-error": testLongCopyError, "cpp-keep-alive": testCppKeepAlive, "long-copy-version": testLongCopyVersionHeader,
		"ffmpeg-upload": testFFmpegUpload, "late-ffmpeg-upload": testLateFFmpegUpload, "cpp-memory-wait": testCppKeepAliveDuringMemoryWait,
		"overtaken-writes": testOvertakenWrites, "overtaken-bucket-changes": testOvertakenBucketChanges,
		"long-copy-headers": testLongCopyHeaders, "long-copy-source": testLongCopyOfChangedSource,
		"recreated-bucket":         testWritesBeforeBucketCreation,
		"pipelined-ffmpeg-uploads": testPipelinedFFmpegUploads, "reordered-ffmpeg-uploads": testReorderedFFmpegUploads,
		"persistent-ffmpeg-deletes": testPersistentFFmpegDeletes,
		"persistent-ffmpeg-backlog": testPersistentFFmpegBacklog,
		"received-ffmpeg-backlog":   testReceivedFFmpegBacklog,
		"reconnected-ffmpeg":        testReconnectedFFmpegDeletes,
		"refused-ffmpeg-successor":  testRefusedFFmpegSuccessor,
		"copy-without-quorum":       testCopyHeadersNeedNoQuorum,
		"lagging-ffmpeg-delete":     testLaggingFFmpegDelete,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{T: t, cluster: cluster, dependencies: dependencies, bucket: path.Base(t.Name())}
			f.startServer(ServerOptions{})
			f = f.withNewTenant("owner")
			f.send("PUT", "", "").expect("200")
			f.send("PUT", "/key", "original").expect("200")
			run(f)
		})
	}
}

// pausedGateway is a listener that no gateway serves until checkReplies, as during a pause.
type pausedGateway struct {
	*fixture
	listener  net.Listener
	exchanges []*rawExchange
}

func (f *fixture) newPausedGateway() *pausedGateway {
	paused := &pausedGateway{fixture: new(*f), listener: testutil.MustSucceed(new(net.ListenConfig).Listen(f.Context(), "tcp", "127.0.0.1:0"))}
	paused.endpoint = "http://" + paused.listener.Addr().String()
	return paused
}

func (p *pausedGateway) sendRequest(method, target, body string, headers ...string) {
	exchange := p.sendHeaders(method, target, fmt.Sprint("Content-Length: ", len(body)), headers...)
	exchange.write(body)
	p.exchanges = append(p.exchanges, exchange)
}

func (p *pausedGateway) checkReplies(options ServerOptions, expected string) {
	server, served := testutil.MustSucceed(NewServer(NewHandler(p.dependencies), options)), make(chan error, 1)
	go func() { served <- server.Serve(p.listener) }()
	p.Cleanup(func() { testutil.RequireNoError(p, cmp.Or(server.Close(), <-served)) })
	for _, exchange := range p.exchanges {
		exchange.readReply().expect(expected)
	}
}

// checkPausedGateway sends writes to a gateway that is paused until abandon has returned.
func (f *fixture) checkPausedGateway(options ServerOptions, expected string, abandon func([]*rawExchange)) {
	paused := f.newPausedGateway()
	paused.sendRequest("PUT", "/key", "abandoned")
	paused.sendRequest("DELETE", "/key", "")
	paused.sendRequest("DELETE", "/key?tagging", "")
	paused.sendRequest("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key")
	paused.sendRequest("PUT", f.createUpload("/key")+"&partNumber=1", "abandoned")
	paused.sendRequest("PUT", "?versioning", enabledVersioning)
	abandon(paused.exchanges)
	paused.checkReplies(options, expected)
	f.send("GET", "/key", "").expect("200", "original")
	f.send("GET", "/copy", "").expect("404 NoSuchKey")
	checkEqual(f, "versioning", f.send("GET", "?versioning", "").expect("200").joinElements("Status"), "")
}

// clientTimeout is the shortest timeout after which an abandoned write undoes nothing.
const clientTimeout = time.Second

const laterTagging = "<Tagging><TagSet><Tag><Key>later</Key><Value/></Tag></TagSet></Tagging>"

// testOvertakenWrites keeps the connections open, as a proxy does after its client has left.
func testOvertakenWrites(f *fixture) {
	completion, partList := f.prepareCompletion()
	upload, overtaken, harmless := f.createUpload("/other"), f.newPausedGateway(), f.newPausedGateway()
	overtaken.sendRequest("PUT", "/key", "abandoned")
	overtaken.sendRequest("PUT", "/absent", "abandoned")
	overtaken.sendRequest("DELETE", "/key", "")
	overtaken.sendRequest("DELETE", "/key?versionId=null", "")
	overtaken.sendRequest("DELETE", "/key?tagging", "")
	overtaken.sendRequest("PUT", "/key?acl", "", "x-amz-acl: private")
	overtaken.sendRequest("PUT", "/absent", "", copySourceHeader+": "+f.bucket+"/key")
	overtakenPart := f.newPausedGateway()
	overtakenPart.sendRequest("PUT", upload+"&partNumber=1", "abandoned")
	overtaken.sendRequest("POST", completion, partList)
	// DeleteObjects reports the refusal of each key in its body.
	harmless.sendRequest("POST", "?delete", formatDeletion("key"))
	harmless.sendRequest("PUT", "/other", "delayed")
	harmless.sendRequest("PUT", upload+"&partNumber=2", "delayed")
	time.Sleep(clientTimeout)
	f.send("PUT", "/key", "later").expect("200")
	f.send("PUT", "/key?tagging", laterTagging).expect("200")
	f.send("DELETE", "/absent", "").expect("204")
	f.send("PUT", upload+"&partNumber=1", "later").expect("200")

	overtaken.checkReplies(ServerOptions{}, "503 SlowDown")
	// The usage of the upload has already counted the part.
	overtakenPart.checkReplies(ServerOptions{}, "503 ServiceUnavailable")
	harmless.checkReplies(ServerOptions{}, "200")
	f.send("GET", "/key", "").expect("200", "later")
	f.send("GET", "/key?tagging", "").expect("200", "later")
	f.send("GET", "/absent", "").expect("404 NoSuchKey")
	f.send("GET", "/other", "").expect("200", "delayed")
}

func testWritesBeforeBucketCreation(f *fixture) {
	early, late := f.newPausedGateway(), f.newPausedGateway()
	early.sendRequest("PUT", "/key", "abandoned")
	early.sendRequest("POST", "/key?uploads", "")
	time.Sleep(clientTimeout)
	f.send("DELETE", "/key", "").expect("204")
	f.send("DELETE", "", "").expect("204")
	f.send("PUT", "", "").expect("200")
	late.sendRequest("PUT", "/other", "delayed")
	time.Sleep(clientTimeout)
	early.checkReplies(ServerOptions{}, "503 SlowDown")
	late.checkReplies(ServerOptions{}, "200")
	f.send("GET", "/key", "").expect("404 NoSuchKey")
}

func testOvertakenBucketChanges(f *fixture) {
	paused := f.newPausedGateway()
	paused.sendRequest("DELETE", "?tagging", "")
	time.Sleep(clientTimeout)
	f.send("PUT", "?tagging", laterTagging).expect("204")
	paused.checkReplies(ServerOptions{}, "503 ServiceUnavailable")

	delayed := *f
	delayed.dependencies.Controller = delayedController{f.dependencies.Controller, sync.OnceFunc(func() {
		time.Sleep(clientTimeout)
		f.send("DELETE", "?tagging", "").expect("204")
		f.send("PUT", "?tagging", laterTagging).expect("204")
	})}
	delayed.startServer(ServerOptions{})
	delayed.send("DELETE", "?tagging", "").expect("503 ServiceUnavailable")
	f.send("GET", "?tagging", "").expect("200", "later")
}

// delayedController calls wait before each change.
type delayedController struct {
	Controller
	wait func()
}

func (c delayedController) ChangeBucket(change controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	c.wait()
	return c.Controller.ChangeBucket(change)
}

func testClosedConnection(f *fixture) {
	f.checkPausedGateway(ServerOptions{}, "400 RequestTimeout", func(exchanges []*rawExchange) {
		for _, exchange := range exchanges {
			testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
		}
	})
}

func testExpiredRequest(f *fixture) {
	const maxRequestAge = 200 * time.Millisecond
	f.checkPausedGateway(ServerOptions{MaxRequestAge: maxRequestAge}, "503 SlowDown", func([]*rawExchange) { time.Sleep(2 * maxRequestAge) })

	// An expired upload starts no transfer, so it gets no 100 Continue.
	delayed := *f
	delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, sync.OnceFunc(func() { time.Sleep(2 * maxRequestAge) })}
	delayed.startServer(ServerOptions{MaxRequestAge: maxRequestAge})
	delayed.sendHeaders("PUT", "/key", fmt.Sprint("Content-Length: ", 2<<20), "expect: 100-continue").readReply().expect("503 SlowDown")
}

// testLongCopyError decodes the response as the library of mc does.
func testLongCopyError(f *fixture) {
	f.dependencies.MaxSilence = time.Nanosecond
	f.startServer(ServerOptions{})
	for _, expectsError := range []bool{false, true} {
		body := f.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key", "if-none-match: *").expect("200").body
		var result struct{ LastModified time.Time }
		err := xml.Unmarshal([]byte(body), &result)
		if (err != nil) != expectsError || strings.Contains(body, "<Error>") != expectsError {
			f.Errorf("body=%q decodes with error=%v, but expects_error=%t", body, err, expectsError)
		}
	}
}

// delayedCatalog makes the first request of a gateway take longer.
type delayedCatalog struct {
	Catalog
	sleepOnce func()
}

func (c delayedCatalog) Current() *catalog.Map {
	c.sleepOnce()
	return c.Catalog.Current()
}

func testCppKeepAlive(f *fixture) {
	f.dependencies.MaxSilence = time.Hour
	for userAgent, expected := range map[string]bool{"aws-sdk-cpp/1.11.587 ua/2.1": true, "Boto3/1.40": false} {
		delayed := *f
		delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, sync.OnceFunc(func() { time.Sleep(2 * time.Second) })}
		delayed.startServer(ServerOptions{})
		copied := delayed.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key", "user-agent: "+userAgent)
		copied.expect("200", "<CopyObjectResult")
		checkEqual(f, "has the response started early for "+userAgent, copied.header.Get("content-length") == "", expected)
		checkEqual(f, "is proxy buffering off for "+userAgent, copied.header.Get("x-accel-buffering") == "no", expected)
	}
}

// testCppKeepAliveDuringMemoryWait releases the memory only after the response to the copy has started.
func testCppKeepAliveDuringMemoryWait(f *fixture) {
	body := strings.Repeat("x", 64<<10)
	f.send("PUT", "/key", body).expect("200")
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: int64(len(body)), MaxWait: time.Hour}
	f.startServer(ServerOptions{})
	upload := f.startUpload("/upload", len(body))
	copied := f.sendHeaders("PUT", "/copy", "Content-Length: 0", copySourceHeader+": "+f.bucket+"/key", "user-agent: aws-sdk-cpp/1.11.587")
	testutil.RequireNoError(f, discardResult(copied.reader.Peek(1)))
	upload.write(body)
	upload.readReply().expect("200")
	copied.readReply().expect("200", "<CopyObjectResult")
}

func testLongCopyVersionHeader(f *fixture) {
	f.send("PUT", "?versioning", enabledVersioning).expect("200")
	f.dependencies.MaxSilence = time.Nanosecond
	f.startServer(ServerOptions{})
	copied := f.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key").expect("200", "<VersionId>")
	f.send("HEAD", "/copy", "").expectHeader(versionIDHeader, copied.joinElements("VersionId"))
	copied.expectHeader(versionIDHeader, copied.joinElements("VersionId"))
}

func testLongWork(f *fixture) {
	const maxRequestAge = 2 * time.Second
	sendSlowly := func(method, target, body, expected string) {
		delayed := *f
		delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, sync.OnceFunc(func() { time.Sleep(maxRequestAge * 5 / 4) })}
		delayed.startServer(ServerOptions{MaxRequestAge: maxRequestAge})
		delayed.send(method, target, body).expect(expected)
	}
	upload := f.createUpload("/key")
	etag := f.send("PUT", upload+"&partNumber=1", "part").expect("200").header.Get("etag")
	part := "<Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part>"
	sendSlowly("POST", upload, "<CompleteMultipartUpload>"+part+"</CompleteMultipartUpload>", "200")
	sendSlowly("POST", "?delete", "<Delete><Object><Key>key</Key></Object></Delete>", "200")
	f.send("GET", "/key", "").expect("404 NoSuchKey")
	sendSlowly("DELETE", "", "", "204")
}

func testFFmpegUpload(f *fixture) {
	sendAndClose := func(maxRequestAge time.Duration, expected string) {
		delayed, closed := *f, make(chan struct{})
		delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, func() { <-closed }}
		delayed.startServer(ServerOptions{MaxRequestAge: maxRequestAge})
		exchange := delayed.sendHeaders("PUT", "/key", "Content-Length: 5", "user-agent: Lavf/62.3.100")
		exchange.write("video")
		testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
		time.Sleep(2 * maxRequestAge)
		close(closed)
		exchange.readReply().expect(expected)
	}
	sendAndClose(200*time.Millisecond, "503 SlowDown")
	f.send("GET", "/key", "").expect("200", "original")
	sendAndClose(0, "200")
	f.send("GET", "/key", "").expect("200", "video")
}

// testLateFFmpegUpload deletes the key through another gateway after the uploader has closed its connection.
func testLateFFmpegUpload(f *fixture) {
	readAfterLateUpload := func(userAgent string) int {
		paused, resumed := *f, make(chan struct{})
		resumeGateway := sync.OnceFunc(func() { close(resumed) })
		defer resumeGateway()
		paused.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, func() { <-resumed }}
		paused.startServer(ServerOptions{})
		exchange := paused.sendHeaders("PUT", "/key", "Transfer-Encoding: chunked", "user-agent: "+userAgent)
		exchange.write("5\r\nvideo\r\n0\r\n\r\n")
		testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
		f.send("DELETE", "/key", "").expect("204")
		f.send("GET", "/key", "").expect("404 NoSuchKey")
		resumeGateway()
		exchange.readReply()
		return f.send("GET", "/key", "").status
	}
	checkEqual(f, "status after the upload of another client", readAfterLateUpload("Boto3/1.40"), 404)
	checkEqual(f, "status after the upload of ffmpeg", readAfterLateUpload("Lavf/62.3.100"), 404)
}

// testPipelinedFFmpegUploads closes the connection as `-http_persistent 1` does: with unread responses, which causes a reset.
func testPipelinedFFmpegUploads(f *fixture) {
	f.putPolicy(formatObjectStatement("Allow", "PutObject", ""))
	paused, started, closed := *f, make(chan struct{}), make(chan struct{})
	resumeGateway := sync.OnceFunc(func() { close(closed) })
	defer resumeGateway()
	paused.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, sync.OnceFunc(func() {
		close(started)
		<-closed
	})}
	paused.startServer(ServerOptions{})
	var requests string
	for _, key := range []string{"first", "second", "third"} {
		requests += "PUT /" + f.bucket + "/" + key + " HTTP/1.1\r\nHost: localhost\r\nUser-Agent: Lavf/62.3.100\r\n" +
			"Transfer-Encoding: chunked\r\n\r\n5\r\nvideo\r\n0\r\n\r\n"
	}
	socket := testutil.MustSucceed(new(net.Dialer).DialContext(f.Context(), "tcp", strings.TrimPrefix(paused.endpoint, "http://")))
	testutil.MustSucceed(socket.Write([]byte(requests)))
	<-started
	testutil.RequireNoError(f, cmp.Or(socket.(*net.TCPConn).SetLinger(0), socket.Close()))
	resumeGateway()
	testutil.WaitUntil(f.T, time.Minute, "the third upload is stored", func() bool { return f.send("HEAD", "/third", "").status == 200 })
	f.send("GET", "/second", "").expect("200", "video")
}

// testReorderedFFmpegUploads delays the first of two uploads of one key, each of which has its own connection.
func testReorderedFFmpegUploads(f *fixture) {
	var requestCount atomic.Int64
	delayed, started, overtaken := *f, make(chan struct{}), make(chan struct{})
	resumeUpload := sync.OnceFunc(func() { close(overtaken) })
	defer resumeUpload()
	delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, func() {
		if requestCount.Add(1) == 1 {
			close(started)
			<-overtaken
		}
	}}
	delayed.startServer(ServerOptions{})
	sendAndClose := func(body string) *rawExchange {
		exchange := delayed.sendHeaders("PUT", "/playlist", fmt.Sprint("Content-Length: ", len(body)), "user-agent: Lavf/62.3.100")
		exchange.write(body)
		testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
		return exchange
	}
	earlier := sendAndClose("earlier")
	<-started
	sendAndClose("final").readReply().expect("200")
	resumeUpload()
	earlier.readReply().expect("503 SlowDown")
	f.send("GET", "/playlist", "").expect("200", "final")
}
