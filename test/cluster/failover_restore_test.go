package cluster_test

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
)

func (s *linkedSite) runAdminCommand(arguments ...string) (output string, _ error) {
	arguments = append(arguments, "--timeout", "2m", "--config", s.Describe().AdminConfigPath)
	combined, err := exec.CommandContext(s.t.Context(), s.Nodes()[0].Command[0], arguments...).CombinedOutput()
	return string(combined), err
}

func (s *linkedSite) waitForCondition(description string, isMet func() bool) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Minute)
	defer cancel()
	if err := admin.PollUntil(ctx, 200*time.Millisecond, func() (bool, error) { return isMet(), nil }); err != nil {
		s.t.Fatalf("wait until %s: %v", description, err)
	}
}

func TestRestoreAfterFailoverDuringTripNeedsUndelete(t *testing.T) {
	t.Parallel()
	a, b := startUnlinkedSites(t)
	a.requireCommand("link", a.listLinkFlags()...)
	keys, ids := []string{"first", "second", "third"}, map[string]*string{}
	for _, key := range keys {
		ids[key] = a.putVersion(key, s3.PutObjectInput{})
		b.waitForVersion(key, ids[key])
	}
	deleteVersion := func(key string) {
		testutil.MustSucceed(a.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(linkedBucket), Key: &key, VersionId: ids[key]}))
	}
	isDeleted := func() bool {
		_, err := b.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(linkedBucket), Key: &keys[0]})
		_, isNotFound := errors.AsType[*types.NotFound](err)
		return isNotFound
	}
	deleteVersion(keys[0])
	b.waitForCondition("the delete has arrived", isDeleted)
	testutil.MustSucceed(b.runAdminCommand("settings", "set", "tenant-breaker-percent=0", "tenant-breaker-minimum=1"))
	deleteVersion(keys[1])
	deleteVersion(keys[2])
	b.waitForCondition("the breaker has tripped", func() bool {
		site := b.openSite()
		return site.Map.IsTrashFrozen(site.Bucket)
	})
	b.requireCommand("failover", "--yes")
	testutil.MustSucceed(a.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("empty")}))
	b.requireCommand("link", append(b.listLinkFlags(), "--peer-bucket", "empty")...)

	if output, err := b.runAdminCommand("trash", "restore", linkedBucket, "--all"); err == nil || !strings.Contains(output, "pass --undelete") {
		t.Fatalf("error=%v output=%s, expected a failure that names --undelete", err, output)
	}
	b.waitForCondition("the key is still deleted", isDeleted)
	undelete := []string{"trash", "restore", linkedBucket, "--all", "--undelete", "--yes"}
	if output, err := b.runAdminCommand(undelete...); err == nil || !strings.Contains(output, "pass --since") {
		t.Fatalf("error=%v output=%s, expected a failure that names --since", err, output)
	}
	if output, err := b.runAdminCommand(append(undelete, "--since", "2100-01-01T00:00:00Z")...); err != nil || !strings.Contains(output, "Restored 0 ") {
		t.Fatalf("error=%v output=%s, expected no restored version", err, output)
	}
	if output, err := b.runAdminCommand(append(undelete, "--since", "2020-01-01T00:00:00Z")...); err != nil {
		t.Fatalf("restore with --undelete: %v\n%s", err, output)
	}
	for _, key := range keys {
		b.waitForVersion(key, ids[key])
	}
}
