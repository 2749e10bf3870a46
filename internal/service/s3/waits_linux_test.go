package s3

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/rpc"
)

func TestWaitsOfRequests(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true})
	dependencies := connectGateway(t, cluster)
	for name, run := range map[string]func(*fixture){
		"usage-wait": testUsageWaitEndsWithClient, "streamed-usage": testStreamedUploadSeesFreedQuota,
		"paced-upload": testPacedUploadIsNotSilent, "bulk-deletes": testBulkDeletesAreAdmitted,
		"ffmpeg-delete": testFFmpegDelete, "slow-completion": testSlowCompletionOfCppSDK,
		"write-in-usage-read": testWriteDuringUsageReadCausesNoRefusal,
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

type usageHookListings struct {
	Listings
	getUsage func() (listing.Usage, error)
}

func (l usageHookListings) GetUsage(catalog.BucketID) (listing.Usage, error) { return l.getUsage() }

func testWriteDuringUsageReadCausesNoRefusal(f *fixture) {
	f.send("PUT", "/key", "1").expect("200")
	listings, bucket, estimate := f.dependencies.Listings, f.findBucketID(), &usageEstimate{}
	f.dependencies.Listings = usageHookListings{Listings: listings, getUsage: func() (listing.Usage, error) {
		// An overwrite finishes during each read.
		estimate.recordWrite(quotaUsage{objectCount: 1, byteCount: 1})
		return listings.GetUsage(bucket)
	}}
	f.startServer(ServerOptions{})
	f.handler.usages.estimates.FindOrAdd(quotaScope{f.key.Tenant, bucket}, estimate, 1)
	f.setBucketQuota(catalog.Quota{MaxObjectCount: 2})
	f.send("PUT", "/key", "2").expect("200")
	f.send("PUT", "/other", "3").expect("200")
	f.send("PUT", "/excess", "4").expect(quotaExceeded)
}

func TestUsageReadStopsAtFirstFailure(t *testing.T) {
	var readCount atomic.Int32
	cache := usageCache{listings: usageHookListings{getUsage: func() (listing.Usage, error) {
		readCount.Add(1)
		return listing.Usage{}, rpc.Errorf(rpc.CodeUnavailable, "injected failure")
	}}}
	buckets := make([]*catalog.Bucket, 1000)
	for index := range buckets {
		buckets[index] = &catalog.Bucket{}
	}
	if _, _, err := cache.fetchUsages(buckets); err == nil || readCount.Load() > maxConcurrentUsageReads {
		t.Errorf("read_count=%d error=%v, expected an error after at most %d", readCount.Load(), err, maxConcurrentUsageReads)
	}
}

func testUsageWaitEndsWithClient(f *fixture) {
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: f.key.Tenant, Quota: catalog.Quota{MaxByteCount: 100}}})
	resumed := make(chan struct{})
	defer close(resumed)
	f.dependencies.Listings = usageHookListings{f.dependencies.Listings, func() (listing.Usage, error) {
		<-resumed
		return listing.Usage{}, nil
	}}
	f.startServer(ServerOptions{})
	for range 2 {
		exchange := f.sendHeaders("PUT", "/abandoned", "Content-Length: 1")
		exchange.write("x")
		testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
		exchange.readReply().expect("400 RequestTimeout")
	}
}

func testStreamedUploadSeesFreedQuota(f *fixture) {
	f.setBucketQuota(catalog.Quota{MaxByteCount: 10})
	upload := f.sendHeaders("PUT", "/stream", "Transfer-Encoding: chunked", "expect: 100-continue")
	upload.readReply().expect("100")
	f.send("DELETE", "/key", "").expect("204")
	time.Sleep(usageLifetime + 100*time.Millisecond)
	upload.write("5\r\nvideo\r\n0\r\n\r\n")
	upload.readReply().expect("200")
}

// The download leaves the limit a backlog, behind which each small upload waits for longer than MaxRequestAge.
func testPacedUploadIsNotSilent(f *fixture) {
	const maxRequestAge, readerCount = 2 * time.Second, 70
	f.send("PUT", "/large", strings.Repeat("x", 128<<10)).expect("200")
	f.setBucketQuota(catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond})
	f.startServer(ServerOptions{MaxRequestAge: maxRequestAge})
	upload := f.startUpload("/key", 5)
	for range readerCount {
		f.sendHeaders("GET", "/large", "Content-Length: 0")
	}
	time.Sleep(time.Second)
	upload.write("paced")
	upload.readReply().expect("200")
}

func testBulkDeletesAreAdmitted(f *fixture) {
	f.dependencies.Limits = admission.Limits{MaxWait: 200 * time.Millisecond}
	f.startServer(ServerOptions{})
	var permit admission.Permit
	checkEqual(f, "is admitted", f.handler.admission.Admit(&permit, f.key.Tenant, nil, time.Now()), true)
	defer permit.Release()
	release, _ := permit.AcquireUpdates(128, nil)
	const document = "<Delete><Object><Key>key</Key></Object><Object><Key>other</Key></Object></Delete>"
	f.send("POST", "?delete", document).expect("503 SlowDown")
	f.send("GET", "/key", "").expect("200")
	release()
	f.send("POST", "?delete", document).expect("200")
	f.send("GET", "/key", "").expect("404 NoSuchKey")
}

func testFFmpegDelete(f *fixture) {
	// The PUT of another client would overtake a write of ffmpeg that arrives directly after it.
	time.Sleep(clientTimeout)
	delayed, closed := *f, make(chan struct{})
	delayed.dependencies.Catalog = delayedCatalog{f.dependencies.Catalog, func() { <-closed }}
	delayed.startServer(ServerOptions{})
	exchange := delayed.sendHeaders("DELETE", "/key", "Transfer-Encoding: chunked", "user-agent: Lavf/62.3.100")
	exchange.write("0\r\n\r\n")
	testutil.RequireNoError(f, exchange.socket.(*net.TCPConn).CloseWrite())
	close(closed)
	exchange.readReply().expect("204")
	f.send("GET", "/key", "").expect("404 NoSuchKey")
}

// The completions start after cppMaxSilence, so their responses start before the result is known.
func testSlowCompletionOfCppSDK(f *fixture) {
	upload := f.createUpload("/key")
	parts := formatPartList(f.send("PUT", upload+"&partNumber=1", "part").expect("200").header.Get("etag"))
	startCompletion := func(headers ...string) (body string, err error) {
		exchange := f.sendHeaders("POST", upload, fmt.Sprint("Content-Length: ", len(parts)),
			append(headers, "user-agent: aws-sdk-cpp/1.11.587", "expect: 100-continue")...)
		exchange.readReply().expect("100")
		time.Sleep(cppMaxSilence)
		exchange.write(parts)
		response, err := http.ReadResponse(exchange.reader, nil)
		testutil.RequireNoError(f, err)
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		return string(data), err
	}
	if body, err := startCompletion("if-none-match: *"); err == nil || strings.Contains(body, "Error") {
		f.Errorf("a refused completion has body=%q error=%v, expected a truncated body without an error element", body, err)
	}
	if body, err := startCompletion(); err != nil || !strings.Contains(body, cppPaddingEnd+"<CompleteMultipartUploadResult") {
		f.Errorf("body=%q error=%v, expected padding and a result", body, err)
	}
	f.send("GET", "/key", "").expect("200", "part")
}
