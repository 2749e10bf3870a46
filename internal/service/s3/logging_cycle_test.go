package s3

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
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
	const logKey = "logs/2026-01-02-03-04-05-AAAAAAAAAAAAAAAA"
	first, second := f.createLogTarget("first"), f.createLogTarget("second")
	first.send("PUT", "/"+logKey, "").expect("200")
	first.send("PUT", "?logging", formatLoggingStatus(second.bucket, "")).expect("200")
	var gateways [2]*fixture
	for index := range gateways {
		gateways[index] = first.withKey(f.key)
		gateways[index].dependencies.Catalog = &linkedCatalog{f.dependencies.Catalog, []catalog.BucketID{first.findBucketID(), second.findBucketID()}}
		gateways[index].dependencies.ApplyChanges = func(*catalog.Bucket, string, []byte) ([]byte, error) { return nil, nil }
		gateways[index].startServer(ServerOptions{})
	}
	sendChange := func(gateway *fixture, name string) *reply {
		message := testutil.MustSucceed((&importer.Changes{Keys: []importer.KeyChanges{{Name: logKey}, {Name: name}}}).MarshalMsg(nil))
		return gateway.send("POST", "?site-changes", string(message)).expect("200")
	}

	// The log object of the second gateway is due after any that these requests cause.
	passiveReplies := []*reply{gateways[0].send("GET", "/"+logKey+"?versionId=null", "").expect("200"), sendChange(gateways[0], logKey)}
	log := second.waitForLog(sendChange(gateways[1], "footage"))
	for _, passive := range passiveReplies {
		if strings.Contains(log, passive.header.Get("x-amz-request-id")) {
			f.Errorf("the replication of a log object has caused another:\n%s", log)
		}
	}
	second.waitForLog(append(passiveReplies, gateways[0].send("GET", "/"+logKey, "").expect("200"))...)
}
