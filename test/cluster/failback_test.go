package cluster_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const linkedBucket = "linked"

// linkedSite is a cluster whose linkedBucket has Object Lock.
type linkedSite struct {
	*devcluster.Cluster
	t      *testing.T
	client *s3.Client
	peer   *linkedSite
}

func startUnlinkedSites(t *testing.T) (primary, replica *linkedSite) {
	primary, replica = &linkedSite{t: t}, &linkedSite{t: t}
	primary.peer, replica.peer = replica, primary
	for _, site := range []*linkedSite{primary, replica} {
		site.Cluster = devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16})
		described := site.Describe()
		site.client = devclustertest.NewS3Client(described.Endpoints[0], described.AccessKey, described.SecretKey,
			func(o *s3.Options) { o.RetryMaxAttempts = 10 })
		testutil.MustSucceed(site.client.CreateBucket(t.Context(), &s3.CreateBucketInput{
			Bucket: new(linkedBucket), ObjectLockEnabledForBucket: new(true),
		}))
	}
	return primary, replica
}

func (s *linkedSite) listLinkFlags() []string {
	own, peer := s.Describe(), s.peer.Describe()
	return []string{"--endpoint", "http://" + own.Endpoints[0], "--peer-config", peer.AdminConfigPath, "--peer-endpoint", "http://" + peer.Endpoints[0]}
}

// linkAfterRefusal first lets a target with the name of the link's queue make this site refuse the link.
func (s *linkedSite) linkAfterRefusal() {
	s.t.Helper()
	name := fmt.Sprint("replication-", linkedBucket, "-", s.openSite().Bucket.ID)
	changeTarget := func(arguments ...string) {
		arguments = append([]string{"--config", s.Describe().AdminConfigPath, "target"}, arguments...)
		if output, err := exec.CommandContext(s.t.Context(), s.Nodes()[0].Command[0], arguments...).CombinedOutput(); err != nil {
			s.t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	changeTarget("add", name, "--tenant", "dev", "--webhook", "http://"+s.Describe().Endpoints[0])
	if output, err := s.runCommand("link", s.listLinkFlags()...); err == nil || !strings.Contains(output, "already exists") {
		s.t.Fatalf("error=%v output=%s, expected a refusal", err, output)
	}
	s.requireRoles("", "")
	changeTarget("remove", name, "--yes")
	s.requireCommand("link", s.listLinkFlags()...)
	if s.openSite().Bucket.Import.Link.BeganAsReplica || !s.peer.openSite().Bucket.Import.Link.BeganAsReplica {
		s.t.Fatal("began_as_replica is wrong, expected it only at the other site")
	}
}

// runCommand runs `ringstore replication VERB` for linkedBucket.
func (s *linkedSite) runCommand(verb string, flags ...string) (output string, _ error) {
	own, peer := s.Describe(), s.peer.Describe()
	if verb == "failback" {
		flags = append(flags, "--peer-config", peer.AdminConfigPath)
	}
	arguments := append([]string{"replication", verb, linkedBucket, "--timeout", "2m", "--config", own.AdminConfigPath}, flags...)
	command := exec.CommandContext(s.t.Context(), s.Nodes()[0].Command[0], arguments...)
	command.Env = append(command.Environ(), "AWS_ACCESS_KEY_ID="+own.AccessKey, "AWS_SECRET_ACCESS_KEY="+own.SecretKey,
		"PEER_ACCESS_KEY_ID="+peer.AccessKey, "PEER_SECRET_ACCESS_KEY="+peer.SecretKey)
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (s *linkedSite) requireCommand(verb string, flags ...string) {
	s.t.Helper()
	if output, err := s.runCommand(verb, flags...); err != nil {
		s.t.Fatalf("%s %v: %v\n%s", verb, flags, err, output)
	}
}

func (s *linkedSite) openSite() *admin.Site {
	return testutil.MustSucceed(s.Admin.OpenSite(s.t.Context(), linkedBucket))
}

func (s *linkedSite) setMode(mode controlapi.LinkMode) {
	s.t.Helper()
	if err := s.openSite().SetMode(s.t.Context(), mode); err != nil {
		s.t.Fatal(err)
	}
}

func (s *linkedSite) requireRoles(expected, expectedOfPeer string) {
	s.t.Helper()
	if role, peerRole := s.openSite().Role(), s.peer.openSite().Role(); role != expected || peerRole != expectedOfPeer {
		s.t.Fatalf("roles are %s and %s, expected %s and %s", role, peerRole, expected, expectedOfPeer)
	}
}

// putVersion stores input under key, and returns its version ID.
func (s *linkedSite) putVersion(key string, input s3.PutObjectInput) *string {
	input.Bucket, input.Key, input.Body = new(linkedBucket), &key, strings.NewReader(key)
	return testutil.MustSucceed(s.client.PutObject(s.t.Context(), &input)).VersionId
}

func (s *linkedSite) waitForVersion(key string, id *string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	if err := admin.PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		_, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(linkedBucket), Key: &key, VersionId: id})
		return err == nil, nil
	}); err != nil {
		s.t.Fatalf("key=%s has not arrived: %v", key, err)
	}
}

func TestFailbackCommand(t *testing.T) {
	t.Parallel()
	a, b := startUnlinkedSites(t)
	a.linkAfterRefusal()

	t.Log("`imports finish` ends no link")
	finish := exec.CommandContext(t.Context(), b.Nodes()[0].Command[0], "imports", "finish", linkedBucket, "--yes", "--accept-differences",
		"--config", b.Describe().AdminConfigPath)
	if output, err := finish.CombinedOutput(); err == nil || !strings.Contains(string(output), "is replicated") {
		t.Fatalf("error=%v output=%s, expected a refusal", err, output)
	}

	t.Log("a repeated link makes an empty, fenced site the replica only if it has no deletes to deliver")
	b.setMode(controlapi.LinkMode{IsPaused: true})
	b.waitForCondition("the queue answers", func() bool { return testutil.MustSucceed(b.openSite().Inspect(t.Context())).Queue != nil })
	a.requireCommand("link", a.listLinkFlags()...)
	a.requireRoles(admin.RolePrimary, admin.RoleReplica)
	deleted := a.putVersion("deleted", s3.PutObjectInput{})
	b.waitForVersion("deleted", deleted)
	b.requireCommand("failover", "--yes")
	testutil.MustSucceed(a.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(linkedBucket), Key: new("deleted"), VersionId: deleted}))
	a.setMode(controlapi.LinkMode{IsPaused: true})
	a.waitForCondition("the delete is queued", func() bool {
		queue := testutil.MustSucceed(a.openSite().Inspect(t.Context())).Queue
		return queue != nil && queue.EventCount > 0
	})
	b.requireCommand("link", b.listLinkFlags()...)
	a.requireRoles(admin.RoleFenced, admin.RolePrimary)
	a.requireCommand("failback", "--yes")

	t.Log("the old site starts no backfill while the other has a backlog")
	deleted = a.putVersion("deleted", s3.PutObjectInput{})
	b.waitForVersion("deleted", deleted)
	b.requireCommand("failover", "--yes")
	testutil.MustSucceed(b.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(linkedBucket), Key: new("deleted"), VersionId: deleted}))
	testutil.MustSucceed(a.runAdminCommand("removals", "pause"))
	if output, err := a.runCommand("failback", "--yes"); err == nil || !a.openSite().Bucket.Import.IsDryRun {
		t.Fatalf("error=%v, expected a failure that leaves only a comparison:\n%s", err, output)
	}
	a.requireRoles(admin.RoleReplica, admin.RolePrimary)
	testutil.MustSucceed(a.runAdminCommand("removals", "resume"))
	b.waitForCondition("the delete has arrived", func() bool {
		queue := testutil.MustSucceed(b.openSite().Inspect(t.Context())).Queue
		return queue != nil && queue.EventCount == 0
	})
	a.requireCommand("failback", "--yes")

	t.Log("after a failover, either site can repeat the link, which keeps the roles")
	b.requireCommand("failover", "--yes")
	for _, site := range []*linkedSite{a, b} {
		site.requireCommand("link", site.listLinkFlags()...)
		site.requireRoles(admin.RolePrimary, admin.RolePrimary)
	}

	t.Log("a dry run leaves an adoption running")
	unreplicated := a.putVersion("unreplicated", s3.PutObjectInput{})
	a.setMode(controlapi.LinkMode{IsPaused: true})
	b.setMode(controlapi.LinkMode{IsPrimary: true})
	adoption := b.openSite().Bucket.Import.Run
	a.requireCommand("failback", "--dry-run")
	if run := b.openSite().Bucket.Import.Run; run != adoption {
		t.Fatalf("the other site has run=%d after a dry run, expected %d", run, adoption)
	}
	a.requireCommand("failback", "--yes")
	a.requireRoles(admin.RolePrimary, admin.RoleReplica)
	b.waitForVersion("unreplicated", unreplicated)

	t.Log("a repetition before the last step adopts the backlog of the fenced site")
	b.requireCommand("failover", "--yes")
	queued := a.putVersion("queued", s3.PutObjectInput{})
	a.setMode(controlapi.LinkMode{IsPaused: true})
	b.requireCommand("failback", "--yes")
	b.requireRoles(admin.RolePrimary, admin.RoleReplica)
	b.waitForVersion("queued", queued)

	t.Log("so does one without a backlog")
	a.requireCommand("failover", "--yes")
	b.setMode(controlapi.LinkMode{IsPaused: true})
	if output, err := a.runCommand("failback", "--yes"); err != nil || !strings.Contains(output, "Adopted by the other site") {
		t.Fatalf("error=%v, expected an adoption:\n%s", err, output)
	}
	b.requireCommand("failback", "--yes")
	b.requireRoles(admin.RolePrimary, admin.RoleReplica)

	t.Log("a delete that a lock refuses stops a switch, and leaves the primary writable")
	locked := b.putVersion("locked", s3.PutObjectInput{
		ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour)),
	})
	a.waitForVersion("locked", locked)
	testutil.MustSucceed(b.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: new(linkedBucket), Key: new("locked"), VersionId: locked, BypassGovernanceRetention: new(true),
	}))
	if output, err := a.runCommand("failback", "--yes"); err == nil || !strings.Contains(output, *locked) {
		t.Fatalf("error=%v, expected a failure that lists version_id=%s:\n%s", err, *locked, output)
	}
	a.requireRoles(admin.RoleReplica, admin.RolePrimary)

	t.Log("so does one that is found after the fence")
	b.setMode(controlapi.LinkMode{IsPaused: true})
	if output, err := a.runCommand("failback", "--yes"); err == nil {
		t.Fatalf("the switch has succeeded:\n%s", output)
	}
	a.requireRoles(admin.RoleReplica, admin.RolePrimary)
	b.setMode(controlapi.LinkMode{IsPaused: true})
	a.requireCommand("failback", "--yes", "--accept-differences")
	a.requireRoles(admin.RolePrimary, admin.RoleReplica)
}
