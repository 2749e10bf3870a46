package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/testutil"
)

// With 17 versions, the record spills all but 2.
const firstSpillVersionCount, pagedVersionCount = 17, 15

// corruptFirstPage gives a key one page, and corrupts copyCount of its copies.
func (c *testCluster) corruptFirstPage(copyCount int) catalog.Key {
	c.configureBucket(object.VersioningDocument, testutil.MustSucceed(new(object.Configuration).EncodeVersioning(object.VersioningEnabled)))
	for range firstSpillVersionCount {
		c.putObject("key")
	}
	c.World.RunFor(time.Second)
	key := catalog.MakeObjectKey(c.bucket, "key")
	page := callGateway(c, func() ([]object.PageInfo, error) { return c.objects.ListPages(key) })[0]
	for position := range copyCount {
		id := blob.CopyID{Blob: page.Blob.ID, Fragment: blob.GetPositionFragment(c.policy, position)}
		c.Node(c.getNodeID(position)).Store.CorruptBlob(blob.Address{Partition: c.partition, Owner: key, CopyID: id}.StorageKey(), 0)
	}
	c.objects = object.NewService(c.gateway.Environment, c.gateway.Records, c.gateway.Blobs)
	return key
}

func (c *testCluster) listLostPages(key catalog.Key) []removal.LostPage {
	return callAsAdministrator(c, c.getNodeID(0), func(client removal.Client) ([]removal.LostPage, error) { return client.ListLostPages(key) })
}

func (c *testCluster) dropLostPages(key catalog.Key, pages []removal.LostPage) error {
	return c.runTask(c.administrator.Process, func() error {
		return removal.Client{Environment: c.administrator.Environment, Node: c.getNodeID(0)}.DropLostPages(key, pages)
	})
}

func (c *testCluster) countVersions(name string) int {
	return len(callGateway(c, func() (object.VersionList, error) {
		return c.objects.ListVersions(c.makeTarget(name), "", object.MaxPageSize)
	}).Versions)
}

func TestLostPageBlocksNoWriteAndCanBeDropped(t *testing.T) {
	const laterVersionCount = 300
	runForPolicies(t, func(c *testCluster) {
		key := c.corruptFirstPage(c.policy.FaultTolerance() + 1)
		for range laterVersionCount {
			c.putObject("key")
		}
		lost := c.listLostPages(key)
		requireEqual(c, "lost_page_count", len(lost), 1)
		c.requireNoError(c.dropLostPages(key, lost))
		requireEqual(c, "version_count", c.countVersions("key"), firstSpillVersionCount-pagedVersionCount+laterVersionCount)
		requireEqual(c, "entry_count", len(c.queryLog(removal.ActionRemoved, removal.ReasonLostPage)), 1)
	})
}

func TestUnreachablePageIsNotDropped(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		key := c.corruptFirstPage(c.policy.FaultTolerance())
		holder := c.getNodeID(c.policy.CopyCount() - 1)
		page := callGateway(c, func() ([]object.PageInfo, error) { return c.objects.ListPages(key) })[0]
		c.pauseNode(holder)
		requireEqual(c, "lost_page_count", len(c.listLostPages(key)), 0)
		if c.dropLostPages(key, []removal.LostPage{{ID: page.Blob.ID}}) == nil {
			c.t.Error("a page was dropped that a silent node holds")
		}
		c.resumeNode(holder)
		c.World.RunFor(10 * time.Second)
		requireEqual(c, "version_count", c.countVersions("key"), firstSpillVersionCount)
	})
}
