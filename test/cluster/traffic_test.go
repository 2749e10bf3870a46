package cluster_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/metering"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestUsageCountsEachTenantsTrafficAndEachKeysLastUse(t *testing.T) {
	t.Parallel()
	h := &harness{Cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true}), t: t}
	ctx, startedAt := t.Context(), time.Now()
	studio, stranger, idle := testutil.MustSucceed(h.Admin.AddTenant("studio")), testutil.MustSucceed(h.Admin.AddTenant("stranger")),
		testutil.MustSucceed(h.Admin.AddTenant("idle"))
	connect := func(accessKey, secretKey string) *s3.Client {
		return devclustertest.NewS3Client(h.Describe().Endpoints[0], accessKey, secretKey, func(o *s3.Options) { o.RetryMaxAttempts = 10 })
	}
	client, bucket := connect(studio.AccessKey, studio.SecretKey), new("footage")
	testutil.MustSucceed(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("key"), Body: strings.NewReader("0123456789")}))
	read := &s3.GetObjectInput{Bucket: bucket, Key: new("key")}
	for range 3 {
		body := testutil.MustSucceed(client.GetObject(ctx, read)).Body
		testutil.MustSucceed(io.ReadAll(body))
		h.requireNoError(body.Close())
	}
	for _, refused := range []*s3.Client{connect(stranger.AccessKey, stranger.SecretKey), connect(idle.AccessKey, "wrong secret")} {
		if _, err := refused.GetObject(ctx, read); err == nil || !strings.Contains(err.Error(), "403") {
			t.Fatalf("error=%v, expected status 403", err)
		}
	}
	testutil.MustSucceed(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("key")}))

	period := " --from 2020-01-01 --to 2999-01-01"
	h.waitForTraffic(controlapi.Traffic{ReadCount: 3, WriteCount: 1, DeleteCount: 1, OtherCount: 1, ReceivedBytes: 10, SentBytes: 30}, stranger)
	h.runCommand("usage studio --csv"+period, 0, "sent_bytes\nstudio,"+studio.TenantID+",2020-01-01,2999-01-01,3,1,1,0,1,10,30\n")
	h.runCommand("usage --csv"+period, 0, "stranger,"+stranger.TenantID+",2020-01-01,2999-01-01,0,0,0,0,0,0,0\n")
	h.runCommand("usage studio --json --from 2020-01-01 --to 2020-01-02", 0, `"read_requests": 0`)
	h.runCommand("usage --from 2020-01-01", 0, "(total)")
	h.runCommand("usage --from yesterday", 2, "is not a date")
	h.runCommand("usage --from 2020-01-02 --to 2020-01-01", 2, "is after")
	h.runCommand("usage --csv", 2, "require --from")
	for id, isUsed := range map[string]bool{studio.AccessKey: true, stranger.AccessKey: true, idle.AccessKey: false} {
		usedAt := testutil.MustSucceed(h.Admin.FetchKey(ctx, id)).LastUsedAt
		if usedAt.IsZero() == isUsed || isUsed && (usedAt.Before(startedAt.Truncate(time.Minute)) || usedAt.After(time.Now())) {
			t.Errorf("access_key=%s has last_used_at=%v, expected is_used=%t since %v", id, usedAt, isUsed, startedAt)
		}
	}
}

// waitForTraffic waits until the tenant studio has the expected traffic, and usedKey has a last use.
func (h *harness) waitForTraffic(expected controlapi.Traffic, usedKey admin.Key) {
	ctx, cancel := context.WithTimeout(h.t.Context(), 5*metering.ReportInterval)
	defer cancel()
	var report *admin.TrafficReport
	err := admin.PollUntil(ctx, 250*time.Millisecond, func() (bool, error) {
		key, keyErr := h.Admin.FetchKey(ctx, usedKey.AccessKey)
		report, _ = h.Admin.GetTrafficReport(ctx, "studio", controlapi.TrafficQuery{LastDay: 1 << 20})
		return report != nil && report.Total == expected && !key.LastUsedAt.IsZero(), keyErr
	})
	if err != nil {
		h.t.Fatalf("report=%+v, expected traffic=%+v: %v", report, expected, err)
	}
}
