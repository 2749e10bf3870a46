package formats_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/stream"
	"ringstore/internal/service/s3source"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const (
	linkedBucket = "linked"
	// linkTargetPrefix begins the name of the link's queue.
	linkTargetPrefix = "replication-"
	// queuedChangeCount is the number of writes that writeLinkBacklog makes while the replica is unreachable.
	queuedChangeCount = 8
	// deferredKey exists since cluster version 5. The primary has deleted its version, which a retention keeps at the replica.
	deferredKey = "deferred"
)

func linkSites(t *testing.T, primary, replica *site, bucket string) {
	testutil.RequireNoError(t, executeCommandWithEnvironment(primary.Cluster,
		append(primary.listKeyVariables("AWS"), replica.listKeyVariables("PEER")...), "replication", "link", bucket,
		"--endpoint", primary.getEndpoint(), "--peer-endpoint", replica.getEndpoint(), "--peer-config", replica.Describe().AdminConfigPath))
	runCommand(t, replica.Cluster, "replication", "compare", bucket)
}

// setPeerEndpoint makes the change of `replication link` at s, without that command's requests to endpoint.
func (s *site) setPeerEndpoint(t *testing.T, peer *site, bucket, endpoint string) {
	own, other := testutil.MustSucceed(s.Admin.OpenSite(t.Context(), bucket)), testutil.MustSucceed(peer.Admin.OpenSite(t.Context(), bucket))
	description, link := peer.Describe(), own.Bucket.Import.Link
	address := s3source.Address{
		Endpoint: endpoint, Bucket: bucket, Region: description.Region, AccessKey: description.AccessKey, SecretKey: description.SecretKey,
		Identity: other.Map.FormatBucketIdentity(other.Bucket.ID),
	}
	testutil.RequireNoError(t, own.ApplyChange(t.Context(), controlapi.ImportChange{Start: &catalog.Import{
		Endpoint: endpoint, SourceBucket: bucket, Credential: address.MakeCredential(), Concurrency: own.Bucket.Import.Concurrency,
		IsPaused: own.Bucket.Import.IsPaused,
		Link:     &catalog.Link{ID: link.ID, TimestampParity: link.TimestampParity, IsPrimary: link.IsPrimary},
	}}))
}

func waitUntilReplicated(t *testing.T, primary, replica *site) {
	t.Helper()
	expected := describeBucket(t, primary.client, new(linkedBucket))
	waitForSuccess(t, func() error {
		// describeBucket would fail if a delete arrived between its requests.
		primary.waitForQueue(t, linkTargetPrefix, isDrained)
		return compareText("the replica", describeBucket(t, replica.client, new(linkedBucket)), expected)
	})
}

func (s *site) putRetention(t *testing.T, key string, retention types.ObjectLockRetention) {
	testutil.MustSucceed(s.client.PutObjectRetention(t.Context(), &s3.PutObjectRetentionInput{
		Bucket: new(linkedBucket), Key: &key, Retention: &retention, BypassGovernanceRetention: new(true),
	}))
}

// writeLinkBacklog stores replicated versions and deletes, queued changes of each kind, and an unfinished backfill.
func writeLinkBacklog(t *testing.T, primary, replica *site) {
	primary.createBucket(t, linkedBucket, true)
	replica.createBucket(t, linkedBucket, true)
	primary.putVersion(t, linkedBucket, "backfilled", 10)
	linkSites(t, primary, replica, linkedBucket)
	versionIDs := map[string]*string{}
	for _, key := range []string{"replicated-delete", "queued-delete", "hidden", "tagged", "held", "overwritten", deferredKey} {
		versionIDs[key] = primary.putVersion(t, linkedBucket, key, 10)
	}
	waitUntilReplicated(t, primary, replica)
	primary.deleteVersion(t, linkedBucket, "replicated-delete", versionIDs["replicated-delete"])
	waitUntilReplicated(t, primary, replica)
	if primary.fetchClusterVersion(t) >= rpc.ClusterVersion5 {
		replica.putRetention(t, deferredKey, types.ObjectLockRetention{
			Mode: types.ObjectLockRetentionModeGovernance, RetainUntilDate: new(time.Now().AddDate(90, 0, 0)),
		})
		primary.deleteVersion(t, linkedBucket, deferredKey, versionIDs[deferredKey])
		primary.waitForQueue(t, linkTargetPrefix, hasDeferredEvent)
	}

	primary.setPeerEndpoint(t, replica, linkedBucket, "http://"+unreachableAddress)
	replica.setPeerEndpoint(t, primary, linkedBucket, "http://"+unreachableAddress)
	primary.putVersion(t, linkedBucket, "overwritten", 20)
	primary.deleteVersion(t, linkedBucket, "transient", primary.putVersion(t, linkedBucket, "transient", 10))
	testutil.MustSucceed(primary.client.CompleteMultipartUpload(t.Context(), uploadParts(t, primary.client, linkedBucket, "multipart", 1000)))
	primary.deleteVersion(t, linkedBucket, "queued-delete", versionIDs["queued-delete"])
	primary.deleteVersion(t, linkedBucket, "hidden", nil)
	primary.putTag(t, linkedBucket, "tagged", "7")
	testutil.MustSucceed(primary.client.PutObjectLegalHold(t.Context(), &s3.PutObjectLegalHoldInput{
		Bucket: new(linkedBucket), Key: new("held"), LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
	}))
	primary.waitForQueue(t, linkTargetPrefix, hasBacklog(queuedChangeCount))
}

func hasDeferredEvent(status *stream.Status) bool {
	return status.Deferred != nil && status.Deferred.EventCount > 0
}

// startProxyWithoutListings returns an endpoint of s at which no backfill can proceed.
func startProxyWithoutListings(t *testing.T, s *site) string {
	proxy := httputil.NewSingleHostReverseProxy(testutil.MustSucceed(url.Parse(s.getEndpoint())))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("versions") {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// checkLinkBacklog requires that the stored backlog alone makes the replica equal to the primary, and that a backfill then changes nothing.
func checkLinkBacklog(t *testing.T, primary, replica *site) {
	expected := describeBucket(t, primary.client, new(linkedBucket))
	primary.waitForQueue(t, linkTargetPrefix, hasBacklog(queuedChangeCount))
	input := &s3.HeadObjectInput{Bucket: new(linkedBucket), Key: new(deferredKey)}
	if testutil.MustSucceed(replica.client.HeadObject(t.Context(), input)).ObjectLockMode != "" {
		primary.waitForQueue(t, linkTargetPrefix, hasDeferredEvent)
		replica.putRetention(t, deferredKey, types.ObjectLockRetention{})
	}
	replica.setPeerEndpoint(t, primary, linkedBucket, startProxyWithoutListings(t, primary))
	primary.setPeerEndpoint(t, replica, linkedBucket, replica.getEndpoint())
	waitUntilReplicated(t, primary, replica)

	linkSites(t, primary, replica, linkedBucket)
	for _, s := range []*site{primary, replica} {
		testutil.RequireNoError(t, compareText(s.directory, describeBucket(t, s.client, new(linkedBucket)), expected))
	}
}
