package s3

import (
	"strings"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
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
