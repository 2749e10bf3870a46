// Package formats_test checks that this build opens the data directories of every earlier release.
//
// Each archive in testdata is a local cluster with throwaway credentials, and the description of its
// contents as its own release served them. An archive never changes. A release that changes a format adds one:
//
//	go test ./test/formats -run WriteArchive -archive testdata/formats-6.zip
//
// Each archive in testdata/sites is a pair of linked clusters with backlogs, a failback, open imports, and SSE-C and SSE-KMS objects:
//
//	go test ./test/formats -run WriteSites -archive testdata/sites/formats-6.zip [-executable RELEASED_BINARY]
package formats_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const descriptionName = "contents.txt"

func newClient(cluster *devcluster.Cluster) *s3.Client {
	description := cluster.Describe()
	return devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
}

func TestEarlierFormatsOpenWhole(t *testing.T) {
	for _, path := range listArchives(t, "testdata") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractArchive(t, path)
			_, backupErr := os.Stat(filepath.Join(directory, backupName))
			isVersion4 := backupErr == nil
			executable := devclustertest.BuildExecutable(t)
			options := devcluster.Options{
				Directory: directory, Executable: executable, BasePort: testutil.MustSucceed(devcluster.FindFreePorts(t.Context(), nodeCount)),
			}
			if isVersion4 {
				options.EditConfig = setIndexDirectory
			}
			cluster := devclustertest.Start(t, options)

			expected := testutil.MustSucceed(os.ReadFile(filepath.Join(directory, descriptionName)))
			if actual := describeContents(t, newClient(cluster)); actual != string(expected) {
				t.Errorf("the cluster holds:\n%s\nexpected:\n%s", actual, expected)
			}
			if expected, err := os.ReadFile(filepath.Join(directory, recoveriesName)); !os.IsNotExist(err) {
				if actual := describeRecoveries(t, cluster); actual != string(expected) {
					t.Errorf("the catalog has:\n%s\nexpected:\n%s", actual, expected)
				}
			}
			checkVersion5Data(t, cluster, directory)
			var counts map[string]any
			output := testutil.MustSucceed(exec.Command(executable, "verify", "--json", "--config", cluster.Describe().AdminConfigPath).Output())
			if err := json.Unmarshal(output, &counts); err != nil || counts["degraded_objects"] != 0.0 || counts["objects"] == 0.0 {
				t.Errorf("verify printed %s, expected every copy of every object", output)
			}
			if isVersion4 {
				checkBackup(t, cluster, directory, string(expected))
			}
			if strings.Contains(string(expected), "bucket "+trashedBucket) {
				checkRestore(t, cluster)
			} else {
				checkNoRootKey(t, cluster)
			}
			writeObjects(t, newClient(cluster), "upgraded/")
		})
	}
}

func checkRestore(t *testing.T, cluster *devcluster.Cluster) {
	runCommand(t, cluster, "trash", "restore", trashedBucket, "--all")
	object := testutil.MustSucceed(newClient(cluster).GetObject(t.Context(),
		&s3.GetObjectInput{Bucket: new(trashedBucket), Key: new(trashedKey)}))
	if !bytes.Equal(testutil.MustSucceed(io.ReadAll(object.Body)), testutil.MustSucceed(io.ReadAll(makeBody(trashedKey, 1000)))) {
		t.Error("the restored object has other bytes")
	}
}

// checkNoRootKey requires that a migration gives no key of the first release a privilege that it lacked.
func checkNoRootKey(t *testing.T, cluster *devcluster.Cluster) {
	m := testutil.MustSucceed(cluster.Admin.FetchMap(t.Context()))
	if key := m.FindAccessKey(cluster.Describe().AccessKey); key == nil || key.IsRoot {
		t.Errorf("access_key=%s is missing or has become a root key", cluster.Describe().AccessKey)
	}
}

// describeContents reads the configuration, versions and open uploads of every bucket.
func describeContents(t *testing.T, client *s3.Client) string {
	var text strings.Builder
	ctx := t.Context()
	for _, bucket := range testutil.MustSucceed(client.ListBuckets(ctx, &s3.ListBucketsInput{})).Buckets {
		// A purge order closes its bucket to clients.
		if *bucket.Name != purgingBucket {
			text.WriteString(describeBucket(t, client, bucket.Name))
		}
	}
	rule := testutil.MustSucceed(client.GetBucketLifecycleConfiguration(ctx,
		&s3.GetBucketLifecycleConfigurationInput{Bucket: new(lockedBucket)})).Rules[0]
	fmt.Fprintln(&text, "rule", *rule.Filter.Prefix, *rule.Expiration.Days)
	fmt.Fprintln(&text, "policy",
		*testutil.MustSucceed(client.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: new(lockedBucket)})).Policy)
	return text.String()
}

func describeBucket(t *testing.T, client *s3.Client, bucket *string) string {
	var text strings.Builder
	ctx := t.Context()
	fmt.Fprintln(&text, "bucket", *bucket,
		testutil.MustSucceed(client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: bucket})).Status)
	listing := testutil.MustSucceed(client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket}))
	for _, marker := range listing.DeleteMarkers {
		fmt.Fprintln(&text, "marker", *marker.Key, *marker.VersionId)
	}
	for _, version := range listing.Versions {
		object := testutil.MustSucceed(client.GetObject(ctx, &s3.GetObjectInput{
			Bucket: bucket, Key: version.Key, VersionId: version.VersionId,
		}))
		fmt.Fprintf(&text, "version %s %s %s %d %x %v %s %s %s", *version.Key, *version.VersionId, *object.ETag, object.LastModified.Unix(),
			sha256.Sum256(testutil.MustSucceed(io.ReadAll(object.Body))), object.Metadata, *object.ContentType,
			aws.ToString(object.ChecksumCRC32), object.ObjectLockLegalHoldStatus)
		for _, tag := range testutil.MustSucceed(client.GetObjectTagging(ctx,
			&s3.GetObjectTaggingInput{Bucket: bucket, Key: version.Key, VersionId: version.VersionId})).TagSet {
			fmt.Fprint(&text, " ", *tag.Key, "=", *tag.Value)
		}
		if object.ServerSideEncryption != "" || object.StorageClass != "" {
			fmt.Fprintf(&text, " encryption=%s class=%s", object.ServerSideEncryption, object.StorageClass)
		}
		fmt.Fprintln(&text)
	}
	for _, upload := range testutil.MustSucceed(client.ListMultipartUploads(ctx,
		&s3.ListMultipartUploadsInput{Bucket: bucket})).Uploads {
		for _, part := range testutil.MustSucceed(client.ListParts(ctx, &s3.ListPartsInput{
			Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId,
		})).Parts {
			fmt.Fprintln(&text, "part", *upload.Key, *upload.UploadId, *part.PartNumber, *part.ETag)
		}
	}
	return text.String()
}
