package s3

import (
	"cmp"
	"strings"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// pausingRecords pauses after the read of the object "source" that takes remainingCount to 0.
type pausingRecords struct {
	object.Records
	remainingCount  atomic.Int32
	paused, resumed chan struct{}
}

func (r *pausingRecords) Read(key catalog.Key, options register.ReadOptions) (register.ReadResult, error) {
	result, err := r.Records.Read(key, options)
	if key.Name() == "source" && r.remainingCount.Add(-1) == 0 {
		r.paused <- struct{}{}
		<-r.resumed
	}
	return result, err
}

func testCopySourceIsAuthorizedAtCommit(f *fixture) {
	const (
		reads       = `"Effect":"Allow","Action":["s3:GetObject","s3:GetObjectTagging"],"Resource":"BUCKET/*"`
		isReleased  = `,"Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`
		denyTagRead = `"Effect":"Deny","Action":"s3:GetObjectTagging","Resource":"BUCKET/*"`
		// A copy reads its source's record for the reservation, before the transfer, and after a transfer of more than one small blob.
		openingRead, finalRead = 2, 3
	)
	guest := f.withNewTenant("guest").withBucket(f.bucket + "-guest")
	guest.send("PUT", "", "").expect("200")
	records := &pausingRecords{paused: make(chan struct{}), resumed: make(chan struct{})}
	guest.dependencies = connectGatewayThrough(f.T, f.cluster, func(next object.Records) object.Records {
		records.Records = next
		return records
	})
	guest.dependencies.MaxSilence = time.Hour
	testutil.RequireNoError(f, guest.dependencies.Catalog.Sync())
	guest.startServer(ServerOptions{})
	deletePolicy := func() { f.send("DELETE", "?policy", "").expect("204") }
	enableVersioning := func() { f.send("PUT", "?versioning", enabledVersioning).expect("200") }
	for _, testCase := range []struct {
		policy, expected string
		isPart           bool
		readCount        int32
		change           func()
	}{
		{reads, denied, false, openingRead, deletePolicy},
		{reads, denied, true, openingRead, deletePolicy},
		{reads, denied, false, finalRead, deletePolicy},
		{reads, denied, true, finalRead, deletePolicy},
		{reads, denied, false, finalRead, func() { f.putPolicy(reads, strings.Replace(reads, "Allow", "Deny", 1)+isReleased) }},
		{reads, denied, false, finalRead, func() { f.putPolicy(reads, denyTagRead) }},
		{reads, "200", true, finalRead, func() { f.putPolicy(reads, denyTagRead) }},
		{reads, "200", false, finalRead, func() { f.putPolicy(reads + isReleased) }},
		{reads + isReleased, "200", false, finalRead, enableVersioning},
	} {
		if testCase.readCount == finalRead {
			f.send("PUT", "/source", strings.Repeat("x", machine.MaxSmallBlobSize+1), "x-amz-tagging: state=released").expect("200")
		} else {
			f.send("PUT", "/source", "content").expect("200")
		}
		f.putPolicy(testCase.policy)
		testutil.RequireNoError(f, guest.dependencies.Catalog.Sync())
		upload, target := guest.createUpload("/copy"), "/copy"
		if testCase.isPart {
			target = upload + "&partNumber=1"
		}
		records.remainingCount.Store(testCase.readCount)
		copied := guest.sendHeaders("PUT", target, "Content-Length: 0", copySourceHeader+": "+f.bucket+"/source")
		responded := make(chan error, 1)
		go func() { responded <- discardResult(copied.reader.Peek(1)) }()
		select {
		case <-responded:
			f.Fatalf("the copy to target=%s has ended before read_count=%d", target, testCase.readCount)
		case <-records.paused:
		}
		testCase.change()
		testutil.RequireNoError(f, guest.dependencies.Catalog.Sync())
		records.resumed <- struct{}{}
		testutil.RequireNoError(f, <-responded)
		copied.readReply().expect(testCase.expected)
		isStored := guest.send("HEAD", "/copy", "").status == 200 || guest.send("GET", upload, "").joinElements("PartNumber") != ""
		checkEqual(f, "is the copy stored", isStored, testCase.expected == "200")
		guest.send("DELETE", "/copy", "").expect("204")
	}
}

const allowSourceRead = `"Effect":"Allow","Action":["s3:GetObject","s3:GetObjectTagging"],"Resource":"BUCKET/*"`

// pinnedSource returns pinned, unless that is nil, until a node reports a newer revision.
type pinnedSource struct {
	catalog.Source
	pinned atomic.Pointer[catalog.Map]
}

func (s *pinnedSource) Current() *catalog.Map { return cmp.Or(s.pinned.Load(), s.Source.Current()) }

func (s *pinnedSource) RequestRevision(revision catalog.Revision, holder rpc.Peer) {
	s.pinned.Store(nil)
	s.Source.RequestRevision(revision, holder)
}

// pausingGateway serves another tenant, which copies the object "source" of sourceBucket.
type pausingGateway struct {
	*fixture
	sourceBucket string
	records      pausingRecords
	maps         pinnedSource
}

func (f *fixture) startPausingGateway(maxSilence time.Duration) *pausingGateway {
	g := &pausingGateway{fixture: f.withNewTenant("guest").withBucket(f.bucket + "-guest"), sourceBucket: f.bucket}
	g.send("PUT", "", "").expect("200")
	g.records.paused, g.records.resumed = make(chan struct{}), make(chan struct{})
	g.dependencies = connectGatewayThrough(f.T, f.cluster, func(next object.Records) object.Records {
		g.records.Records = next
		return &g.records
	}, func(environment *catalog.Environment) { g.maps.Source, environment.Maps = environment.Maps, &g.maps })
	g.dependencies.MaxSilence = maxSilence
	g.startServer(ServerOptions{})
	return g
}

// copyWithPause calls onPause after read number readCount of the source. The channel closes at the first byte of the response.
func (g *pausingGateway) copyWithPause(readCount int32, onPause func(responded <-chan struct{}), headers ...string) *reply {
	testutil.RequireNoError(g, g.dependencies.Catalog.Sync())
	g.records.remainingCount.Store(readCount)
	copied := g.sendHeaders("PUT", "/copy", "Content-Length: 0", append(headers, copySourceHeader+": "+g.sourceBucket+"/source")...)
	responded := make(chan struct{})
	go func() {
		defer close(responded)
		_, _ = copied.reader.Peek(1) // readReply reports the error.
	}()
	select {
	case <-responded:
		g.Fatalf("the response has started before read_count=%d", readCount)
	case <-g.records.paused:
	}
	func() {
		defer func() { g.records.resumed <- struct{}{} }()
		onPause(responded)
	}()
	<-responded
	return copied.readReply()
}

func testSourceBucketChangeBeforeCopyOpens(f *fixture) {
	f.send("PUT", "/source", "content", "x-amz-tagging: state=released").expect("200")
	f.putPolicy(allowSourceRead + `,"Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`)
	guest := f.startPausingGateway(time.Hour)
	copied := guest.copyWithPause(1, func(<-chan struct{}) {
		f.send("PUT", "?versioning", enabledVersioning).expect("200")
		testutil.RequireNoError(f, guest.dependencies.Catalog.Sync())
	})
	testutil.ExpectFailure(f, "an unrelated change of the source's bucket fails a copy that has not opened its source",
		strings.Contains(copied.joinElements("Message"), "configuration changed"))
	guest.send("HEAD", "/copy", "").expect("404")
}

func testCopyCommitAtStaleGateway(f *fixture) {
	f.send("PUT", "/source", "content").expect("200")
	guest, isCommitted := f.startPausingGateway(time.Hour), false
	// A node that refuses the commit for another change of the catalog updates the gateway, so that attempt shows nothing.
	for attempt := 0; attempt < 5 && !isCommitted; attempt++ {
		f.putPolicy(allowSourceRead)
		isCommitted = guest.copyWithPause(2, func(<-chan struct{}) {
			guest.maps.pinned.Store(guest.maps.Source.Current())
			f.send("DELETE", "?policy", "").expect("204")
			testutil.RequireNoError(f, guest.dependencies.Catalog.Sync())
		}).status == 200
		guest.maps.pinned.Store(nil)
	}
	checkEqual(f, "is_committed after the deletion of the source's policy", isCommitted, false)
	guest.send("HEAD", "/copy", "").expect("404")
}

func testKeepAliveDuringFirstSourceRead(f *fixture) {
	f.send("PUT", "/source", "content").expect("200")
	f.putPolicy(allowSourceRead)
	const maxSilence = time.Millisecond
	isSilent := false
	f.startPausingGateway(maxSilence).copyWithPause(1, func(responded <-chan struct{}) {
		select {
		case <-responded:
		case <-time.After(500 * maxSilence):
			isSilent = true
		}
	}, "user-agent: aws-sdk-cpp/1.11.587")
	testutil.ExpectFailure(f, "a copy by the SDK for C++ gets no keep-alive while its first read of the source waits", isSilent)
}
