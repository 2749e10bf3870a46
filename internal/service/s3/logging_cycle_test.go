package s3

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
)

// linkedCatalog shows each of buckets as the primary of a link.
type linkedCatalog struct {
	Catalog
	buckets []catalog.BucketID
}

func (c *linkedCatalog) Current() *catalog.Map {
	snapshot := c.Catalog.Current().Snapshot()
	snapshot.Buckets = slices.Clone(snapshot.Buckets)
	for index, bucket := range snapshot.Buckets {
		if slices.Contains(c.buckets, bucket.ID) {
			snapshot.Buckets[index] = new(*bucket)
			snapshot.Buckets[index].Import = &catalog.Import{Link: &catalog.Link{IsPrimary: true}}
		}
	}
	return testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot))
}

func testLinkedBucketsThatLogToEachOther(f *fixture) {
	first, second := f.createLogTarget("first"), f.createLogTarget("second")
	first.send("PUT", "/logs/object", "").expect("200")
	second.send("PUT", "?logging", formatLoggingStatus(first.bucket, "")).expect("200")
	first.send("PUT", "?logging", formatLoggingStatus(second.bucket, "")).expect("200")

	// The only request to this gateway is the replica's read, so no other line can cause its log object.
	linked := first.withKey(f.key)
	linked.dependencies.Catalog = &linkedCatalog{f.dependencies.Catalog, []catalog.BucketID{first.findBucketID(), second.findBucketID()}}
	linked.startServer(ServerOptions{})
	read := linked.send("GET", "/logs/object?versionId=null", "").expect("200")
	testutil.ExpectFailure(f, "the replica's read of a log object causes one in the bucket that has written it",
		strings.Contains(second.waitForLog(read), "REST.GET.OBJECT logs/object"))
}
