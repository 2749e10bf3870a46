package s3

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// rawExchange is a request whose body the test sends by hand.
type rawExchange struct {
	f      *fixture
	socket net.Conn
	reader *bufio.Reader
}

func (f *fixture) openExchange() *rawExchange {
	socket, err := new(net.Dialer).DialContext(f.Context(), "tcp", strings.TrimPrefix(f.endpoint, "http://"))
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { testutil.RequireNoError(f, socket.Close()) })
	testutil.RequireNoError(f, socket.SetDeadline(time.Now().Add(time.Minute)))
	return &rawExchange{f, socket, bufio.NewReader(socket)}
}

// sendHeaders sends a request up to its body. framing is its Content-Length or Transfer-Encoding header.
func (f *fixture) sendHeaders(method, target, framing string, headers ...string) *rawExchange {
	request, exchange := f.newRequest(method, target, "", headers...), f.openExchange()
	var text strings.Builder
	testutil.RequireNoError(f, request.Header.Write(&text))
	exchange.write(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\n%s\r\n%s\r\n", method, request.URL.RequestURI(),
		request.Host, framing, text.String()))
	return exchange
}

// startUpload returns once the gateway has admitted a PUT and waits for its body.
func (f *fixture) startUpload(target string, size int) *rawExchange {
	f.Helper()
	exchange := f.sendHeaders("PUT", target, fmt.Sprint("Content-Length: ", size), "expect: 100-continue")
	exchange.readReply().expect("100")
	return exchange
}

func (e *rawExchange) write(text string) {
	e.f.Helper()
	testutil.RequireNoError(e.f, discardResult(io.WriteString(e.socket, text)))
}

// writeUntilClosed repeats text in the background.
func (e *rawExchange) writeUntilClosed(text string, interval time.Duration) {
	go func() {
		for discardResult(io.WriteString(e.socket, text)) == nil {
			time.Sleep(interval)
		}
	}()
}

func (e *rawExchange) readReply() *reply {
	e.f.Helper()
	return e.f.readReply(http.ReadResponse(e.reader, nil)) //nolint:bodyclose // readReply closes it.
}

func (f *fixture) checkBucketEmpty() {
	f.Helper()
	f.send("GET", "/key", "").expect("404 NoSuchKey")
	checkEqual(f, "keys", f.send("GET", "?versions", "").expect("200").joinElements("Key"), "")
}

func testUnimplemented(f *fixture) {
	f.send("PUT", "/key", "original").expect("200")
	for _, target := range []string{"?inventory", "?metrics&id=a", "/key?torrent", "/key?restore"} {
		for _, method := range []string{"GET", "PUT", "POST", "DELETE"} {
			f.send(method, target, "").expect("501 NotImplemented")
		}
	}
	for _, target := range []string{
		"?website", "?replication", "?unknown", "/key?unknown", "/key?versionid=a", "/key?policy=a",
	} {
		for _, method := range []string{"PUT", "POST", "DELETE"} {
			f.send(method, target, "").expect("501 NotImplemented")
		}
	}
	f.send("PUT", "/key", "", copySourceHeader+": "+f.bucket+"/key", copySourceHeader+"-range: bytes=0-1").expect("501 NotImplemented")
	for _, header := range []string{
		"x-amz-server-side-encryption: aws:kms", "x-amz-write-offset-bytes: 8", "content-range: bytes 0-2/8", "if-unmodified-since: x",
		"x-amz-checksum-sha512: a", "x-amz-object-lock-event-hold: ON", "x-amz-if-match-size: 1", "x-amz-website-redirect-location: /a",
	} {
		f.send("PUT", "/key", "new", header).expect("501 NotImplemented")
	}
	f.send("PUT", "/key?partNumber=1", "new").expect("501 NotImplemented")
	f.send("PUT", "/key", "new", "x-amz-storage-class: GLACIER").expect("400 InvalidStorageClass")
	f.send("PATCH", "/key", "new").expect("405 MethodNotAllowed")
	f.send("GET", "/key?x-id=GetObject", "").expect("200", "original")
}

func testCorruptBodies(f *fixture) {
	for _, size := range []int{3, 9 << 20} {
		for header, expected := range map[string]string{
			"content-md5: AAAAAAAAAAAAAAAAAAAAAA==": "400 BadDigest", "x-amz-checksum-crc32: AAAAAA==": "400 BadDigest",
			"x-amz-content-sha256: " + sigv4.EmptyPayloadHash: "400 XAmzContentSHA256Mismatch",
		} {
			f.send("PUT", "/key", strings.Repeat("a", size), header).expect(expected)
		}
	}
	for body, expected := range map[string]string{
		strings.Replace(trailerBody, "abc", "abd", 1): "400 BadDigest",
		"3\r\nabc\r\n0\r\n\r\n":                       "400 MalformedTrailerError",
		"3\r\nabc\r\n":                                "400 IncompleteBody",
		"1\r\nx\r\n" + trailerBody:                    "400 IncompleteBody",
		"xyz\r\n":                                     "400 InvalidRequest",
	} {
		f.send("PUT", "/key", body, trailerHeaders...).expect(expected)
	}
	f.send("POST", "?delete", "<Delete><Object><Key>a</Key></Object></Delete>", "x-amz-checksum-crc32: AAAAAA==").expect("400 BadDigest")
	f.checkBucketEmpty()
}

func testTruncatedBodies(f *fixture) {
	for _, size := range []int{100, 9 << 20} {
		for framing, prefix := range map[string]string{
			fmt.Sprint("Content-Length: ", size): "", "Transfer-Encoding: chunked": fmt.Sprintf("%x\r\n", size),
		} {
			exchange := f.sendHeaders("PUT", "/key", framing)
			exchange.write(prefix + strings.Repeat("a", size-1))
			testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
			exchange.readReply().expect("400 IncompleteBody")
		}
	}
	f.checkBucketEmpty()
}

// testOversizedRequests sends bodies that never start or never end, so a gateway that waited for them would not answer.
func testOversizedRequests(f *fixture) {
	f.sendHeaders("PUT", "/key", "Content-Length: 5368709121").readReply().expect("400 EntityTooLarge")
	f.sendHeaders("POST", "?delete", "Content-Length: 1073741824").readReply().expect("400 MaxMessageLengthExceeded")
	chunk := "1000\r\n" + strings.Repeat(" ", 0x1000) + "\r\n"
	document := f.sendHeaders("PUT", "?tagging", "Transfer-Encoding: chunked")
	document.writeUntilClosed(chunk, 0)
	document.readReply().expect("400 MaxMessageLengthExceeded")
	upload := f.withKey(*anonymousCredential).sendHeaders("POST", "", "Transfer-Encoding: chunked",
		"content-type: multipart/form-data; boundary=b")
	upload.writeUntilClosed(chunk, 0)
	upload.readReply().expect("400 MalformedPOSTRequest")
	f.send("PUT", "/key", "", "x-padding: "+strings.Repeat("a", 32<<10)).expect("431 ")
	f.send("PUT", "/key", "", "x-amz-meta-a: "+strings.Repeat("a", 2048)).expect("400 MetadataTooLarge")
	f.send("PUT", "/"+strings.Repeat("k", maxKeyLength+1), "").expect("400 KeyTooLongError")
	f.send("PUT", "/%FF", "").expect("400 InvalidURI")
	f.checkBucketEmpty()
}

func testSlowClients(f *fixture) {
	strict := *f
	strict.startServer(ServerOptions{StallTimeout: time.Second})
	stalled, trickling, headers := strict.startUpload("/key", 100), strict.startUpload("/key", 9<<20), strict.openExchange()
	headers.write("PUT /" + f.bucket + "/key HTTP/1.1\r\nX-Padding: ")
	headers.writeUntilClosed("a", 50*time.Millisecond)
	trickling.writeUntilClosed("a", 50*time.Millisecond)
	stalled.readReply().expect("400 RequestTimeout")
	trickling.readReply().expect("400 RequestTimeout")
	_, err := io.ReadAll(headers.reader)
	checkEqual(f, "is the connection still open", errors.Is(err, os.ErrDeadlineExceeded), false)
	f.checkBucketEmpty()
}

func testAdmission(f *fixture) {
	other := f.withNewTenant("other").withBucket("admission-other")
	other.send("PUT", "", "").expect("200")
	for _, limits := range []admission.Limits{{MaxRequests: 4}, {MaxBufferedBytes: 4 * object.EstimatePutMemory(ring.Hot, 1<<30)}} {
		limits.MaxWait = 500 * time.Millisecond
		f.dependencies.Limits = limits
		f.startServer(ServerOptions{})
		var uploads []*rawExchange
		for range 3 {
			uploads = append(uploads, f.startUpload("/key", 1<<30))
		}
		f.sendHeaders("PUT", "/key", "Content-Length: 1073741824", "expect: 100-continue").readReply().expect("503 SlowDown")
		f.withKey(other.key).withBucket(other.bucket).send("PUT", "/key", strings.Repeat("a", 1<<20)).expect("200")
		for _, upload := range uploads {
			testutil.RequireNoError(f, upload.socket.(*net.TCPConn).CloseWrite())
			upload.readReply().expect("400 IncompleteBody")
		}
		f.startUpload("/key", 1<<30)
		f.checkBucketEmpty()
	}
}

func TestUnknownOutcomeIsNotSlowDown(t *testing.T) {
	for cause, expected := range map[rpc.Code]object.Code{
		rpc.CodeUnavailable: object.CodeServiceUnavailable, rpc.CodeNoReply: object.CodeServiceUnavailable,
		rpc.CodeOverloaded: object.CodeSlowDown, rpc.CodeNoSpace: object.CodeSlowDown, rpc.CodeForbidden: object.CodeServiceUnavailable,
	} {
		checkEqual(t, "code", convertError(rpc.Errorf(cause, "failure")).Code, expected)
	}
}

// testStalledDownloads fills the memory with one tenant's downloads, whose client reads nothing.
func testStalledDownloads(f *fixture) {
	const size = 24 << 20
	other := f.withNewTenant("other").withBucket("stalled-downloads-other")
	other.send("PUT", "", "").expect("200")
	f.send("PUT", "/key", strings.Repeat("a", size)).expect("200")
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: 4 * object.EstimateGetMemory(ring.Hot, size), MaxWait: 8 * time.Second}
	f.startServer(ServerOptions{})
	for range 3 {
		testutil.MustSucceed(f.sendHeaders("GET", "/key", "Connection: close").reader.Peek(1))
	}
	f.withKey(other.key).withBucket(other.bucket).send("PUT", "/key", strings.Repeat("b", 5<<20)).expect("200")
}
