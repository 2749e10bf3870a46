package formats_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/config"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

// The archives of cluster version 4 and later have these files, this access key and this bucket.
const (
	backupName        = "controllers.backup"
	catalogName       = "catalog.txt"
	labelledAccessKey = "RSLABELLEDACCESSKEY2"
	classesBucket     = "classes"
)

// setIndexDirectory puts the indexes and logs of two nodes beside their devices.
func setIndexDirectory(name string, file config.File) {
	if node, isNode := file.(*config.Node); isNode && (name == "node-0" || name == "node-1") {
		node.Devices[0].IndexDirectory = node.Devices[0].Directory + "-flash"
	}
}

// writeVersion4Data stores objects under two master keys, cold classes, transitions, the new fields of the catalog, and a backup.
func writeVersion4Data(t *testing.T, cluster *devcluster.Cluster, directory string) {
	ctx, client, recoveryKeyPath := t.Context(), newClient(cluster), filepath.Join(directory, "config", admin.RecoveryKeyFileName)
	bucket := new(classesBucket)
	testutil.MustSucceed(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	testutil.MustSucceed(client.CompleteMultipartUpload(ctx, uploadParts(t, client, classesBucket, "due/plaintext", 5<<20, 100)))

	runCommand(t, cluster, "encryption", "enable", recoveryKeyPath)
	writeEncryptedObjects(t, client, "enabled/")
	runCommand(t, cluster, "encryption", "rotate", recoveryKeyPath)
	writeEncryptedObjects(t, client, "rotated/")

	for key, class := range map[string]types.StorageClass{"due/encrypted": "", "direct": types.StorageClassStandardIa} {
		testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: makeBody(key, 1000), StorageClass: class}))
	}
	rule := types.LifecycleRule{
		Status:      types.ExpirationStatusEnabled,
		Filter:      &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{Prefix: new("due/"), ObjectSizeGreaterThan: new(int64(1))}},
		Transitions: []types.Transition{{Days: new(int32(0)), StorageClass: types.TransitionStorageClassGlacierIr}},
	}
	testutil.MustSucceed(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	}))
	waitForSuccess(t, func() error {
		objects := testutil.MustSucceed(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})).Contents
		if index := slices.IndexFunc(objects, func(o types.Object) bool { return o.StorageClass == types.ObjectStorageClassStandard }); index >= 0 {
			return fmt.Errorf("key=%s has not transitioned", *objects[index].Key)
		}
		return nil
	})

	secretPath := filepath.Join(t.TempDir(), "secret")
	testutil.RequireNoError(t, os.WriteFile(secretPath, []byte("throwawaySecretKeyOfTheFormatArchive0000"), 0o600))
	runCommand(t, cluster, "key", "create", devcluster.TenantName, "--access-key", labelledAccessKey, "--secret-file", secretPath,
		"--label", "archive", "--expires-in", "87600h")
	runCommand(t, cluster, "quota", "set", "--tenant", devcluster.TenantName, "--max-request-rate", "1000000", "--max-bandwidth", "100GiB")
	runCommand(t, cluster, "device", "set-class", "hdd", "node-0", "node-1")
	runCommand(t, cluster, "controller", "backup", filepath.Join(directory, backupName))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, catalogName), []byte(describeCatalog(t, cluster)), 0o600))
}

// writeEncryptedObjects stores blobs of up to two chunks, because each copy takes its full size in the archive.
func writeEncryptedObjects(t *testing.T, client *s3.Client, prefix string) {
	for _, bucket := range []string{devcluster.HotBucket, devcluster.ColdBucket} {
		for _, size := range []int{0, 1000, 65 << 10} {
			key := fmt.Sprint(prefix, size)
			// A gateway answers 503 until it has the new master key.
			waitForSuccess(t, func() error {
				_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
					Bucket: &bucket, Key: &key, Body: makeBody(key, size), ServerSideEncryption: types.ServerSideEncryptionAes256,
				})
				return err
			})
		}
		uploadParts(t, client, bucket, prefix+"open", 100)
		testutil.MustSucceed(client.CompleteMultipartUpload(t.Context(), uploadParts(t, client, bucket, prefix+"multipart", 1000)))
	}
}

// describeCatalog reads the fields of cluster version 4 that writeVersion4Data has set.
func describeCatalog(t *testing.T, cluster *devcluster.Cluster) string {
	m := testutil.MustSucceed(cluster.Admin.FetchMap(t.Context()))
	key := m.FindAccessKey(labelledAccessKey)
	quota := m.FindTenant(key.Tenant).Quota
	return fmt.Sprintf("label=%s created_at=%d expires_at=%d is_sealed=%t request_rate=%d bandwidth=%d class=%s\n", key.Label, key.CreatedAt,
		key.ExpiresAt, key.SealedSecret != nil, quota.MaxRequestsPerSecond, quota.MaxBytesPerSecond, m.FindDeviceByName(1, devcluster.DeviceName).Class)
}

// checkBackup requires that the stored backup restores, and that a master key from the stored recovery key decrypts every object.
func checkBackup(t *testing.T, cluster *devcluster.Cluster, directory, expectedContents string) {
	expectedCatalog := string(testutil.MustSucceed(os.ReadFile(filepath.Join(directory, catalogName))))
	if actual := describeCatalog(t, cluster); actual != expectedCatalog {
		t.Errorf("the catalog has:\n%s\nexpected:\n%s", actual, expectedCatalog)
	}
	restartEmptyControllers(t, cluster)
	// The controllers refuse the restore until every node has reported its catalog.
	waitForSuccess(t, func() error {
		err := executeCommand(cluster, "controller", "restore", filepath.Join(directory, backupName), "--yes")
		if err != nil && !strings.Contains(err.Error(), "nodes have not reported their catalog") {
			t.Fatal(err)
		}
		return err
	})
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	runCommand(t, cluster, "removals", "resume")
	runCommand(t, cluster, "encryption", "rotate", filepath.Join(directory, "config", admin.RecoveryKeyFileName))
	if actual := describeCatalog(t, cluster) + describeContents(t, newClient(cluster)); actual != expectedCatalog+expectedContents {
		t.Errorf("the restored cluster holds:\n%s\nexpected:\n%s", actual, expectedCatalog+expectedContents)
	}
}
