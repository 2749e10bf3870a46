package formats_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

// The archives of the fifth and later releases have this file, these buckets and this tenant.
const (
	version5Name                    = "version5.txt"
	purgingBucket, failedBackBucket = "purging", "failed-back"
	suspendedTenant                 = "suspended"
	// retainedKey has a retention on a version in a page.
	retainedKey = "indexed/versions"
)

// writeVersion5Data stores the retention of a paged version, further documents of a bucket, a purge order and a suspended tenant.
func writeVersion5Data(t *testing.T, cluster *devcluster.Cluster, directory string) {
	ctx, client := t.Context(), newClient(cluster)
	testutil.MustSucceed(client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{
		Bucket: new(lockedBucket), Key: new(retainedKey), VersionId: findRetainedVersionID(t, client),
		Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: new(time.Now().AddDate(90, 0, 0))},
	}))
	testutil.MustSucceed(client.PutBucketCors(ctx, &s3.PutBucketCorsInput{
		Bucket: new(lockedBucket), CORSConfiguration: &types.CORSConfiguration{
			CORSRules: []types.CORSRule{{AllowedMethods: []string{"GET"}, AllowedOrigins: []string{"https://studio.example"}}},
		},
	}))
	testutil.MustSucceed(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(purgingBucket)}))
	testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(purgingBucket), Key: new("kept"), Body: makeBody("kept", 10)}))
	runCommand(t, cluster, "settings", "set", "purge-grace=87600h")
	runCommand(t, cluster, "purge", "order", "--bucket", purgingBucket, "--yes")
	runCommand(t, cluster, "tenant", "create", suspendedTenant)
	runCommand(t, cluster, "tenant", "suspend", suspendedTenant)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, version5Name), []byte(describeVersion5Data(t, cluster)), 0o600))
}

// findRetainedVersionID returns the ID of the oldest version of retainedKey.
func findRetainedVersionID(t *testing.T, client *s3.Client) *string {
	versions := testutil.MustSucceed(client.ListObjectVersions(t.Context(),
		&s3.ListObjectVersionsInput{Bucket: new(lockedBucket), Prefix: new(retainedKey)})).Versions
	return versions[len(versions)-1].VersionId
}

func describeVersion5Data(t *testing.T, cluster *devcluster.Cluster) string {
	var text strings.Builder
	ctx, client := t.Context(), newClient(cluster)
	retention := testutil.MustSucceed(client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{
		Bucket: new(lockedBucket), Key: new(retainedKey), VersionId: findRetainedVersionID(t, client),
	})).Retention
	fmt.Fprintln(&text, "retention", retention.Mode, retention.RetainUntilDate.Unix())
	fmt.Fprintln(&text, "origins",
		testutil.MustSucceed(client.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: new(lockedBucket)})).CORSRules[0].AllowedOrigins)
	fmt.Fprintln(&text, "initiator", *testutil.MustSucceed(client.ListMultipartUploads(ctx,
		&s3.ListMultipartUploadsInput{Bucket: new(devcluster.ColdBucket)})).Uploads[0].Initiator.ID)
	m := testutil.MustSucceed(cluster.Admin.FetchMap(ctx))
	bucket := m.FindBucketByName(purgingBucket)
	// Each outage of the controllers extends the grace period.
	graceYearCount := time.Duration(bucket.PurgeAfter-bucket.StateSince) * time.Millisecond / (365 * 24 * time.Hour)
	fmt.Fprintf(&text, "state=%d grace_year_count=%d is_suspended=%t lineage_id=%x lineage_revision=%d\n",
		bucket.State, graceYearCount, m.FindTenantByName(suspendedTenant).IsSuspended, m.Lineage.ID, m.Lineage.Revision)
	return text.String()
}

// checkVersion5Data does nothing for the archive of an earlier release.
func checkVersion5Data(t *testing.T, cluster *devcluster.Cluster, directory string) {
	expected, err := os.ReadFile(filepath.Join(directory, version5Name))
	if !os.IsNotExist(err) {
		testutil.RequireNoError(t, compareText(version5Name, describeVersion5Data(t, cluster), string(expected)))
	}
}

// writeFailback stores a bucket whose keys both sites have written, deleted and tagged between a failover and its failback.
func writeFailback(t *testing.T, primary, replica *site) {
	primary.createBucket(t, failedBackBucket, true)
	replica.createBucket(t, failedBackBucket, true)
	versionIDs := map[string]*string{}
	for _, key := range []string{"written-at-old-site", "written-at-new-site", "deleted-at-old-site", "deleted-at-new-site", "tagged"} {
		versionIDs[key] = primary.putVersion(t, failedBackBucket, key, 10)
	}
	linkSites(t, primary, replica, failedBackBucket)
	runCommand(t, replica.Cluster, "replication", "failover", failedBackBucket, "--yes")
	for name, s := range map[string]*site{"old": primary, "new": replica} {
		s.putVersion(t, failedBackBucket, "written-at-"+name+"-site", 20)
		deletedKey := "deleted-at-" + name + "-site"
		s.deleteVersion(t, failedBackBucket, deletedKey, versionIDs[deletedKey])
	}
	replica.putTag(t, failedBackBucket, "tagged", "new")
	runCommand(t, primary.Cluster, "replication", "failback", failedBackBucket, "--peer-config", replica.Describe().AdminConfigPath, "--yes")
	testutil.RequireNoError(t, compareText("the replica", describeBucket(t, replica.client, new(failedBackBucket)),
		describeBucket(t, primary.client, new(failedBackBucket))))
	primary.setPeerEndpoint(t, replica, failedBackBucket, "http://"+unreachableAddress)
	replica.setPeerEndpoint(t, primary, failedBackBucket, "http://"+unreachableAddress)
}

// checkFailback requires that the link of failedBackBucket resumes, and changes no version. The archives of earlier releases lack it.
func checkFailback(t *testing.T, primary, replica *site) {
	if !strings.Contains(primary.readFile(descriptionName), "bucket "+failedBackBucket) {
		return
	}
	expected := describeBucket(t, primary.client, new(failedBackBucket))
	linkSites(t, primary, replica, failedBackBucket)
	for _, s := range []*site{primary, replica} {
		testutil.RequireNoError(t, compareText(s.directory, describeBucket(t, s.client, new(failedBackBucket)), expected))
	}
}
