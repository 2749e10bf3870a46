package listing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

func TestRepeatedCompleteWaitsForIndex(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	runTask(t, c.gateway.Process, func() error {
		target := makeTarget("key")
		upload := testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: target}))
		part := testutil.MustSucceed(c.objects.UploadPart(object.UploadPartInput{
			Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload(),
		}))
		c.gateway.Process.Sleep(hintLifetime)
		c.Network.Intercept = delayFeedRequests
		input := object.CompleteUploadInput{
			Target: target, UploadID: upload.UploadID, Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag}},
		}
		c.gateway.Process.Go(func() { testutil.MustSucceed(c.objects.CompleteUpload(input)) })
		c.gateway.Process.Sleep(feedTimeout / 4)
		_, err := c.objects.CompleteUpload(input)
		return err
	})
	c.sizes["key"] = 1
	c.checkIndex()
}

func TestChangeInVersionPageStaysVisible(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), testBucket, func(bucket *catalog.Bucket) {
		document := testutil.MustSucceed(new(object.Configuration).EncodeVersioning(object.VersioningEnabled))
		bucket.Configurations = map[string][]byte{object.VersioningDocument: document}
	}))
	c.World.RunFor(time.Second)
	c.putObject("key")
	c.putObject("key")
	c.World.RunFor(hintLifetime)
	c.Network.Intercept = dropFeedRequests
	runTask(t, c.gateway.Process, func() error {
		_, err := c.objects.Delete(object.DeleteInput{Target: makeTarget("key")})
		return err
	})
	runTask(t, c.daemon.Process, func() error {
		page, err := c.client.ListVersions(Query{Bucket: testBucket, MaxKeys: MaxPageSize}, "")
		if err == nil && (len(page.Versions) != 3 || !page.Versions[0].IsDeleteMarker) {
			return fmt.Errorf("versions=%+v, expected a delete marker and two versions", page.Versions)
		}
		return err
	})
	runTask(t, c.daemon.Process, func() error { return compareSizes(testutil.MustSucceed(listSizes(c.client, MaxPageSize)), nil) })
}

func TestChangeInUploadPageStaysVisible(t *testing.T) {
	t.Parallel()
	// So many uploads with these attributes spill to a page.
	const uploadCount = 8
	attributes := object.Attributes{Headers: []object.Header{{Name: "name", Value: strings.Repeat("a", 4000)}}}
	c, target := newObjectCluster(t, 1), makeTarget("key")
	runTask(t, c.gateway.Process, func() error {
		var uploadID string
		for range uploadCount {
			uploadID = testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: target, Attributes: attributes})).UploadID
		}
		part := testutil.MustSucceed(c.objects.UploadPart(object.UploadPartInput{
			Target: target, UploadID: uploadID, PartNumber: 1, Payload: makePayload(),
		}))
		c.gateway.Process.Sleep(hintLifetime)
		c.Network.Intercept = dropFeedRequests
		_, err := c.objects.CompleteUpload(object.CompleteUploadInput{
			Target: target, UploadID: uploadID, Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag}},
		})
		return err
	})
	runTask(t, c.daemon.Process, func() error {
		page, err := c.client.ListUploads(Query{Bucket: testBucket, MaxKeys: MaxPageSize}, "")
		if err == nil && len(page.Uploads) != uploadCount-1 {
			return fmt.Errorf("upload_count=%d, expected %d", len(page.Uploads), uploadCount-1)
		}
		return err
	})
	runTask(t, c.daemon.Process, func() error {
		return compareSizes(testutil.MustSucceed(listSizes(c.client, MaxPageSize)), map[string]int64{"key": 1})
	})
}
