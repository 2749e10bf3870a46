package formats_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/vault/vaulttest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/rpc"
)

const (
	siteNodeCount = 5
	// unreachableAddress is stored wherever nodes retry a connection. No socket can listen on port 0, whereas the port of a mock
	// could belong to another process when the archive is opened.
	unreachableAddress = "127.0.0.1:0"
)

var executablePath = flag.String("executable", "", "ringstore binary that TestWriteSitesArchive runs (default: this build)")

// site is one of the two clusters of an archive in testdata/sites.
type site struct {
	*devcluster.Cluster
	directory string
	client    *s3.Client
}

// startSites creates or resumes both clusters in directory, on free ports.
func startSites(t *testing.T, directory, executable string) (primary, replica *site) {
	keyService := vaulttest.Start(t).Settings
	editConfig := func(_ string, file config.File) {
		if node, isNode := file.(*config.Node); isNode {
			node.VaultURL, node.VaultTokenPath, node.TrustedProxies = keyService.VaultURL, keyService.VaultTokenPath, []string{"127.0.0.1/32"}
		}
	}
	startSite := func(name string) *site {
		options := devcluster.Options{
			Directory: filepath.Join(directory, name), Executable: executable, NodeCount: siteNodeCount, PartitionCount: 8,
			BasePort: testutil.MustSucceed(devcluster.FindFreePorts(t.Context(), siteNodeCount)), EditConfig: editConfig,
		}
		cluster := devclustertest.Start(t, options)
		return &site{Cluster: cluster, directory: options.Directory, client: newClient(cluster)}
	}
	return startSite("primary"), startSite("replica")
}

func TestWriteSitesArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("-archive is not set")
	}
	directory := t.TempDir()
	primary, replica := startSites(t, directory, *executablePath)
	t.Logf("cluster_version=%d", primary.fetchClusterVersion(t))
	writeExternalKeyObjects(t, primary)
	writeOpenImports(t, primary, replica)
	writeLinkBacklog(t, primary, replica)
	writeFailback(t, primary, replica)
	writeEventBacklogs(t, primary)
	for _, s := range []*site{primary, replica} {
		s.writeFile(t, descriptionName, s.describeBuckets(t))
		crashAndPruneCluster(t, s.Cluster, s.directory)
	}
	writeArchive(t, directory)
}

func TestEarlierSitesOpenWholeAndResume(t *testing.T) {
	for _, path := range listArchives(t, "testdata/sites") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			primary, replica := startSites(t, extractArchive(t, path), devclustertest.BuildExecutable(t))
			for _, s := range []*site{primary, replica} {
				waitForSuccess(t, func() error {
					if version := s.fetchClusterVersion(t); version != rpc.SupportedClusterVersion {
						return fmt.Errorf("cluster_version=%d, expected %d", version, rpc.SupportedClusterVersion)
					}
					return nil
				})
				testutil.RequireNoError(t, s.WaitUntilReady(t.Context()))
				testutil.RequireNoError(t, compareText(s.directory, s.describeBuckets(t), s.readFile(descriptionName)))
			}
			checkExternalKeyUploads(t, primary)
			checkEventBacklogs(t, primary)
			checkRepeatedImports(t, primary, replica)
			checkLinkBacklog(t, primary, replica)
			checkFailback(t, primary, replica)
		})
	}
}

func compareText(name, actual, expected string) error {
	if actual != expected {
		return fmt.Errorf("%s has:\n%s\nexpected:\n%s", name, actual, expected)
	}
	return nil
}

func (s *site) fetchClusterVersion(t *testing.T) rpc.ClusterVersion {
	return testutil.MustSucceed(s.Admin.FetchMap(t.Context())).ClusterVersion
}

func (s *site) getEndpoint() string { return "http://" + s.Describe().Endpoints[0] }

// listKeyVariables returns the environment variables with prefix that hold the access key of s.
func (s *site) listKeyVariables(prefix string) []string {
	description := s.Describe()
	return []string{
		prefix + "_ACCESS_KEY_ID=" + description.AccessKey, prefix + "_SECRET_ACCESS_KEY=" + description.SecretKey,
		prefix + "_SESSION_TOKEN=", prefix + "_REGION=" + description.Region,
	}
}

func (s *site) writeFile(t *testing.T, name, text string) {
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(s.directory, name), []byte(text), 0o600))
}

func (s *site) readFile(name string) string {
	return string(testutil.MustSucceed(os.ReadFile(filepath.Join(s.directory, name))))
}

func (s *site) describeBuckets(t *testing.T) string {
	var text strings.Builder
	for _, bucket := range testutil.MustSucceed(s.client.ListBuckets(t.Context(), &s3.ListBucketsInput{})).Buckets {
		text.WriteString(describeBucket(t, s.selectClient(*bucket.Name), bucket.Name))
	}
	return text.String()
}

// createBucket enables versioning if hasObjectLock is set.
func (s *site) createBucket(t *testing.T, bucket string, hasObjectLock bool) {
	testutil.MustSucceed(s.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket, ObjectLockEnabledForBucket: &hasObjectLock}))
}

func (s *site) putVersion(t *testing.T, bucket, key string, size int) (versionID *string) {
	return testutil.MustSucceed(s.selectClient(bucket).PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket, Key: &key, Body: makeBody(key, size), Metadata: map[string]string{"take": key},
	})).VersionId
}

// deleteVersion deletes the key if versionID is nil, and then returns the ID of its delete marker.
func (s *site) deleteVersion(t *testing.T, bucket, key string, versionID *string) (markerID *string) {
	return testutil.MustSucceed(s.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, VersionId: versionID})).VersionId
}

func (s *site) putTag(t *testing.T, bucket, key, value string) {
	testutil.MustSucceed(s.client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
		Bucket: &bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("reel"), Value: &value}}},
	}))
}
