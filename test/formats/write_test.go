package formats_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const (
	nodeCount    = 12
	lockedBucket = "locked"
	// trashedBucket has one key, whose only version is in the trash. The first archive lacks the bucket.
	trashedBucket, trashedKey = "trashed", "expired"
	// pagedUploadCount makes a key spill its open uploads to pages.
	pagedUploadCount = 200
	// pagedVersionCount makes a key spill its old versions to pages.
	pagedVersionCount = 150
)

func TestWriteArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("-archive is not set")
	}
	options := devcluster.Options{
		Directory: t.TempDir(), NodeCount: nodeCount, PartitionCount: 16, Settings: []string{"checkpoint-interval=1s", "lifecycle-day=1s"},
		// Ciphertext does not compress, so encryption begins after the large objects.
		IsUnencrypted: true, EditConfig: setIndexDirectory,
	}
	cluster := devclustertest.Start(t, options)
	restoreControllers(t, cluster)
	rebuildPartitions(t, cluster)
	createLockedBucket(t, newClient(cluster))
	createTrashedBucket(t, newClient(cluster))
	writeObjects(t, newClient(cluster), "indexed/")
	testutil.RequireNoError(t, cluster.Stop())

	cluster = devclustertest.Start(t, options)
	returnOriginalDisk(t, cluster)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(options.Directory, recoveriesName), []byte(describeRecoveries(t, cluster)), 0o600))
	// A crash leaves these objects only in the tails of the logs.
	writeObjects(t, newClient(cluster), "logged/")
	writeVersion5Data(t, cluster, options.Directory)
	writeVersion4Data(t, cluster, options.Directory)
	crashNodeAfterWrites(t, cluster)
	testutil.RequireNoError(t,
		os.WriteFile(filepath.Join(options.Directory, descriptionName), []byte(describeContents(t, newClient(cluster))), 0o600))
	crashAndPruneCluster(t, cluster, options.Directory)
	writeArchive(t, options.Directory)
}

func createLockedBucket(t *testing.T, client *s3.Client) {
	ctx, bucket := t.Context(), new(lockedBucket)
	testutil.MustSucceed(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket, ObjectLockEnabledForBucket: new(true)}))
	rule := types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("temporary/")},
		Expiration: &types.LifecycleExpiration{Days: new(int32(30))},
	}
	testutil.MustSucceed(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	}))
	policy := `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::locked/public/*"}]}`
	testutil.MustSucceed(client.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: bucket, Policy: &policy}))
}

// createTrashedBucket lets a rule add a delete marker, and then expire the version below it.
func createTrashedBucket(t *testing.T, client *s3.Client) {
	ctx, bucket := t.Context(), new(trashedBucket)
	testutil.MustSucceed(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	testutil.MustSucceed(client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new(trashedKey), Body: makeBody(trashedKey, 1000)}))
	rule := types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
		Expiration:                  &types.LifecycleExpiration{Days: new(int32(1))},
		NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1))},
	}
	testutil.MustSucceed(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	}))
	testutil.RequireNoError(t, admin.PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		listing, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket})
		return err != nil || len(listing.Versions) == 0, err
	}))
	testutil.MustSucceed(client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket}))
}

// makeBody returns bytes that compress well and differ between names.
func makeBody(name string, size int) *bytes.Reader {
	return bytes.NewReader(bytes.Repeat([]byte(name), size/len(name)+1)[:size])
}

// writeObjects stores every kind of record and blob under prefix.
func writeObjects(t *testing.T, client *s3.Client, prefix string) {
	ctx := t.Context()
	for _, bucket := range []string{devcluster.HotBucket, devcluster.ColdBucket, lockedBucket} {
		for _, size := range []int{0, 1, 1000, 200 << 10, 1 << 20} {
			key := fmt.Sprint(prefix, size)
			input := &s3.PutObjectInput{
				Bucket: &bucket, Key: &key, Body: makeBody(key, size), ContentType: new("video/mp4"), Metadata: map[string]string{"take": key},
				Tagging: new("reel=7"),
			}
			if bucket == lockedBucket {
				input.ObjectLockLegalHoldStatus = types.ObjectLockLegalHoldStatusOn
			}
			testutil.MustSucceed(client.PutObject(ctx, input))
		}
		testutil.MustSucceed(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: new(prefix + "1")}))
		uploadParts(t, client, bucket, prefix+"open", 100)
		testutil.MustSucceed(client.CompleteMultipartUpload(ctx, uploadParts(t, client, bucket, prefix+"multipart", 5<<20, 100)))
	}
	bucket, key := new(lockedBucket), new(prefix+"versions")
	var versionIDs []*string
	for size := range pagedVersionCount {
		output := testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: makeBody(prefix, size)}))
		versionIDs = append(versionIDs, output.VersionId)
	}
	testutil.MustSucceed(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: versionIDs[1]}))
	for range pagedUploadCount {
		uploadParts(t, client, devcluster.HotBucket, prefix+"uploads", 1)
	}
}

func uploadParts(t *testing.T, client *s3.Client, bucket, key string, sizes ...int) *s3.CompleteMultipartUploadInput {
	upload := testutil.MustSucceed(client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key}))
	var parts []types.CompletedPart
	for index, size := range sizes {
		input := &s3.UploadPartInput{
			Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(index + 1)), Body: makeBody(key, size),
		}
		parts = append(parts, types.CompletedPart{
			PartNumber: input.PartNumber, ETag: testutil.MustSucceed(client.UploadPart(t.Context(), input)).ETag,
		})
	}
	return &s3.CompleteMultipartUploadInput{
		Bucket: &bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}
}
