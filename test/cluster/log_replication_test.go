package cluster_test

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestReplicatedBucketThatLogsToItselfStopsGrowing(t *testing.T) {
	t.Parallel()
	const policy = `{"Statement": {"Effect": "Allow", "Principal": {"Service": "logging.s3.amazonaws.com"},
		"Action": "s3:PutObject", "Resource": "arn:aws:s3:::hot/*"}}`
	options, bucket := devcluster.Options{NodeCount: 5, PartitionCount: 16}, new("hot")
	cluster := devclustertest.Start(t, options)
	primary, replica := cluster.Describe(), devclustertest.Start(t, options).Describe()
	client := devclustertest.NewS3Client(primary.Endpoints[0], primary.AccessKey, primary.SecretKey, func(o *s3.Options) { o.RetryMaxAttempts = 10 })
	testutil.MustSucceed(client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	link := exec.CommandContext(t.Context(), cluster.Nodes()[0].Command[0], "replication", "link", *bucket, "--timeout", "2m",
		"--config", primary.AdminConfigPath, "--endpoint", "http://"+primary.Endpoints[0],
		"--peer-config", replica.AdminConfigPath, "--peer-endpoint", "http://"+replica.Endpoints[0])
	link.Env = append(link.Environ(), "AWS_ACCESS_KEY_ID="+primary.AccessKey, "AWS_SECRET_ACCESS_KEY="+primary.SecretKey,
		"PEER_ACCESS_KEY_ID="+replica.AccessKey, "PEER_SECRET_ACCESS_KEY="+replica.SecretKey)
	if output, err := link.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", link, err, output)
	}
	testutil.MustSucceed(client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: bucket, Policy: new(policy)}))
	testutil.MustSucceed(client.PutBucketLogging(t.Context(), &s3.PutBucketLoggingInput{Bucket: bucket, BucketLoggingStatus: &types.BucketLoggingStatus{
		LoggingEnabled: &types.LoggingEnabled{TargetBucket: bucket, TargetPrefix: new("log/")},
	}}))

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	// A listing at the primary would be logged. stableDuration covers three deliveries.
	const stableDuration = 15 * time.Second
	replicaClient := devclustertest.NewS3Client(replica.Endpoints[0], replica.AccessKey, replica.SecretKey)
	objectCount, changedAt := 0, time.Now()
	err := admin.PollUntil(ctx, time.Second, func() (bool, error) {
		listing, err := replicaClient.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})
		if err != nil {
			return false, err
		}
		if len(listing.Contents) != objectCount {
			objectCount, changedAt = len(listing.Contents), time.Now()
		}
		return objectCount > 0 && time.Since(changedAt) > stableDuration, nil
	})
	if err != nil {
		t.Errorf("object_count=%d at the replica is 0 or still growing: %v", objectCount, err)
	}
}
