package cluster_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestVersionsAreDeletedOnFullDisks(t *testing.T) {
	t.Parallel()
	const capacityBytes, versionCount, singleDeleteCount = 128 << 20, 200, 50
	limitCapacity := func(_ string, file config.File) {
		if node, isNode := file.(*config.Node); isNode {
			node.Devices[0].CapacityBytes = capacityBytes
		}
	}
	options := devcluster.Options{Directory: t.TempDir(), NodeCount: 5, PartitionCount: 16, EditConfig: limitCapacity}
	description, ctx, bucket, key := devclustertest.Start(t, options).Describe(), t.Context(), new("hot"), new("versioned")
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	versioning := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
	testutil.MustSucceed(client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: versioning}))
	versions, metadata := make([]types.ObjectIdentifier, versionCount), map[string]string{"padding": strings.Repeat("a", 1000)}
	for index := range versions {
		input := &s3.PutObjectInput{Bucket: bucket, Key: key, Metadata: metadata, Body: strings.NewReader("version")}
		versions[versionCount-1-index] = types.ObjectIdentifier{Key: key, VersionId: testutil.MustSucceed(client.PutObject(ctx, input)).VersionId}
	}

	withoutRetries := func(options *s3.Options) { options.RetryMaxAttempts = 1 }
	for _, size := range []int{1 << 20, 32 << 10} {
		data := make([]byte, size)
		for index, err := 0, error(nil); err == nil; index++ {
			input := &s3.PutObjectInput{Bucket: bucket, Key: new(fmt.Sprint("filler-", index)), Body: bytes.NewReader(data)}
			_, err = client.PutObject(ctx, input, withoutRetries)
		}
	}

	for _, version := range versions[:singleDeleteCount] {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: version.VersionId}, withoutRetries)
		testutil.RequireNoError(t, err)
	}
	input := &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: versions[singleDeleteCount:]}}
	if output := testutil.MustSucceed(client.DeleteObjects(ctx, input)); len(output.Errors) > 0 {
		t.Fatalf("error_count=%d first_message=%q, expected no error", len(output.Errors), *output.Errors[0].Message)
	}
	listing := testutil.MustSucceed(client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: key}))
	if len(listing.Versions) > 0 {
		t.Errorf("version_count=%d, expected 0", len(listing.Versions))
	}
}
