package s3

import (
	"fmt"
	"net"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

// largestPageListings answers ListObjects with keys in which every byte needs a character reference.
type largestPageListings struct{ Listings }

func (largestPageListings) ListObjects(query listing.Query) (page listing.ObjectPage, _ error) {
	for range query.MaxKeys {
		page.Objects = append(page.Objects, listing.Object{Name: strings.Repeat("\x1f", maxKeyLength)})
	}
	return page, nil
}

// sendWithoutReading returns once the response has begun. Above 4 MiB it exceeds the buffers of the connection.
func (f *fixture) sendWithoutReading(method, target, body string) {
	exchange := f.sendHeaders(method, target, fmt.Sprint("Content-Length: ", len(body)))
	testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).SetReadBuffer(4096))
	exchange.write(body)
	checkEqual(f, "status line", string(testutil.MustSucceed(exchange.reader.Peek(12))), "HTTP/1.1 200")
}

func testUnreadResponses(f *fixture) {
	other := f.withNewTenant("other").withBucket(f.bucket + "-other")
	other.send("PUT", "", "").expect("200")
	f.dependencies.Listings = largestPageListings{f.dependencies.Listings}
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: 12 << 20, MaxWait: 4 * time.Second}
	deletions := "<Delete>" + strings.Repeat("<Object><Key>"+strings.Repeat(">", 16000)+"</Key></Object>", 150) + "</Delete>"
	for _, request := range [][3]string{{"GET", "?list-type=2", ""}, {"POST", "?delete", deletions}} {
		f.startServer(ServerOptions{})
		f.sendWithoutReading(request[0], request[1], request[2])
		f.send("GET", "?max-keys=10", "").expect("503 SlowDown")
		f.withKey(other.key).withBucket(other.bucket).send("GET", "", "").expect("200")
	}
}

func testUnauthorizedDocumentIsNotRead(f *fixture) {
	f.putPolicy(`"Effect":"Deny","Action":"s3:DeleteBucket","Resource":"BUCKET"`, `"Effect":"Allow","Action":"s3:GetObject","Resource":"*"`)
	anonymous := f.withKey(catalog.AccessKey{})
	anonymous.sendHeaders("POST", "?delete", "Content-Length: 8000000", "expect: 100-continue").readReply().expect(denied)
	f.send("PUT", "?acl", "", "x-amz-acl: public-read-write").expect("200")
	anonymous.send("POST", "?delete", formatDeletion("key")).expect("200", "<Deleted>")
}

// testExpensiveMatches occupies the processor share of unsigned requests. Only their expensive matches may wait for it.
func testExpensiveMatches(f *fixture) {
	f.send("PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"+
		strings.Repeat("<AllowedHeader>"+strings.Repeat("É", 7500)+"</AllowedHeader>", 4)+
		"<AllowedHeader>A</AllowedHeader></CORSRule></CORSConfiguration>").expect("200")
	f.putPolicy(`"Effect":"Allow","Action":"s3:*","Resource":"*","Condition":{"StringLike":{"aws:Referer":"*` + strings.Repeat("?", 9000) + `b"}}`)
	anonymous, headerList := f.withKey(catalog.AccessKey{}), corsHeadersHeader+": "+strings.Repeat("a,", 9000)
	referer := "referer: " + strings.Repeat("a", 18000)
	anonymous.send("GET", "/key", "").expect(denied)
	var waiting []*rawExchange
	f.handler.admission.FindTenant(^f.key.Tenant).RunExclusively(func() {
		for _, headers := range [][]string{{referer}, {headerList, "origin: a"}, {referer}} {
			waiting = append(waiting, anonymous.sendHeaders("GET", "/key", "Content-Length: 0", headers...))
		}
		anonymous.send("GET", "/key", "").expect(denied)
		testutil.RequireNoError(f, waiting[2].socket.(*net.TCPConn).CloseWrite())
		f.send("GET", "/key", "", headerList).expect("404 NoSuchKey")
		f.send("GET", "/key", "", referer).expect("404 NoSuchKey")
		for index, exchange := range waiting {
			testutil.RequireNoError(f, exchange.socket.SetReadDeadline(time.Now().Add(time.Second)))
			checkEqual(f, fmt.Sprint("has an early response for index=", index), discardResult(exchange.reader.Peek(1)) == nil, false)
			testutil.RequireNoError(f, exchange.socket.SetReadDeadline(time.Now().Add(time.Minute)))
		}
	})
	waiting[2].readReply().expect("400 RequestTimeout")
	waiting[0].readReply().expect(denied)
	waiting[1].readReply().expect(denied).expectHeader("Access-Control-Allow-Origin", "*")
}

func testUnsignedRequestsOfTwoOwners(f *fixture) {
	other := f.withNewTenant("other").withBucket(f.bucket + "-other")
	other.send("PUT", "", "", "x-amz-acl: public-read").expect("200")
	f.send("PUT", "?acl", "", "x-amz-acl: public-read-write").expect("200")
	f.dependencies.Limits = admission.Limits{MaxRequests: 4}
	f.startServer(ServerOptions{})
	anonymous := f.withKey(catalog.AccessKey{})
	for range 3 {
		anonymous.startUpload("/key", 1)
	}
	anonymous.send("GET", "", "").expect("503 SlowDown")
	anonymous.withBucket(other.bucket).send("GET", "", "").expect("200")
}

func testListingAtTransferLimit(f *fixture) {
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: 128 << 20, MaxWait: time.Second}
	f.startServer(ServerOptions{})
	for status := 100; status == 100; {
		status = f.sendHeaders("PUT", "/key", "Content-Length: 8000000", "expect: 100-continue").readReply().status
	}
	f.send("GET", "?list-type=2", "").expect("200")
	f.send("POST", "?delete", formatDeletion(strings.Repeat("k", maxKeyLength))).expect("200")
}

func testQueryParameterLimit(f *fixture) {
	f.send("GET", "/key?"+strings.Repeat("a=&", sigv4.MaxQueryParameters), "").expect("404 NoSuchKey")
	f.send("GET", "/key?"+strings.Repeat("a=&", 6000), "").expect("400 InvalidURI")
}
