package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/devcluster"
)

const (
	firstSiteNodeCount = 5
	// siteGroupSize is the number of versions of each fate.
	siteGroupSize = 20
)

// SiteFailover replicates a bucket from a second, smaller cluster, loses that one, and returns to it.
var SiteFailover = &Scenario{
	Name: "site-failover", Summary: "Lose the primary site of a replicated bucket, fail over, resume its replicator, and fail back",
	DefaultNodeCount: devcluster.DefaultNodeCount,
	injectFaults: func(r *run) (err error) {
		ctx, cancel := context.WithTimeout(r.ctx, r.getStepTimeout())
		defer cancel()
		cluster, err := devcluster.Start(ctx, devcluster.Options{
			Directory: filepath.Join(r.options.Directory, "site-a"), Executable: r.options.Executable, NodeCount: firstSiteNodeCount,
			PartitionCount: 64, RetainsCrashes: true, Settings: shortRetentions,
		})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(cmp.Or(cluster.CheckCrashes(), err), cluster.Stop()) }()
		s := &siteFailover{
			replicatedModel: &replicatedModel{run: r, bodies: map[versionKey][]byte{}, isDeleted: map[versionKey]bool{}},
			firstCluster:    cluster, a: openSite("site-a", cluster), b: openSite("site-b", r.cluster),
		}
		defer s.a.proxy.Close()
		defer s.b.proxy.Close()
		return r.runSteps(s.linkSites, s.replicateChanges, s.resumeReplicator, s.losePrimary, s.failOver, s.returnPrimary, s.failBack,
			s.switchSites)
	},
}

type siteFailover struct {
	*replicatedModel
	firstCluster *devcluster.Cluster
	// a is the first primary.
	a, b *site
	// backfilled and streamed were written before and after the link.
	backfilled, streamed []versionKey
	oldMessages          []recordedMessage
}

func (s *siteFailover) runCommand(at *site, result any, arguments ...string) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.getStepTimeout())
	defer cancel()
	s.logEvent("%s: ringstore replication %s", at.name, arguments[0])
	variables := []string{
		"AWS_ACCESS_KEY_ID=" + s.a.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s.a.SecretKey,
		"PEER_ACCESS_KEY_ID=" + s.b.AccessKey, "PEER_SECRET_ACCESS_KEY=" + s.b.SecretKey,
	}
	return s.runBinary(ctx, result, "", variables, append(append([]string{"replication"}, arguments...), "--config", at.AdminConfigPath)...)
}

func (s *siteFailover) linkSites() error {
	for _, at := range []*site{s.a, s.b} {
		if err := at.gateways.CreateBucket(s.ctx, replicatedBucket, ring.Hot.String()); err != nil {
			return err
		}
	}
	err := s.a.gateways.RetryRequest(s.ctx, func(ctx context.Context, client *s3.Client) error {
		_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: new(replicatedBucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
		return err
	})
	if err == nil {
		s.backfilled, err = s.putVersions(s.a, "backfilled/", 2*siteGroupSize, 100_000)
	}
	if err == nil {
		err = s.runCommand(s.a, nil, "link", replicatedBucket, "--peer-config", s.b.AdminConfigPath, "--endpoint", s.a.proxy.URL,
			"--peer-endpoint", s.b.proxy.URL)
	}
	return err
}

func (s *siteFailover) replicateChanges() (err error) {
	markers, err := s.putVersions(s.a, "streamed/", siteGroupSize, 0)
	if err != nil {
		return err
	}
	// The message that completes such a version also names the marker below it.
	if s.streamed, err = s.putVersions(s.a, "streamed/", 10*siteGroupSize, 1000); err != nil {
		return err
	}
	return s.runSteps(
		func() error { return s.waitForVersions(s.b) },
		func() error { return s.waitForStatus(s.a, s.streamed[0], types.ReplicationStatusCompleted) },
		func() error { return s.waitForStatus(s.b, s.streamed[0], types.ReplicationStatusReplica) },
		func() error { return s.checkReadOnly(s.b) },
		func() error {
			s.oldMessages = s.b.proxy.takeMessages()
			s.logEvent("both sites have %d versions; clients of site-a delete versions and delete markers", len(s.bodies))
			return errors.Join(s.deleteVersions(s.a, markers), s.deleteVersions(s.a, s.streamed[:siteGroupSize]))
		},
		s.waitForDelivery,
		func() error { return s.checkDeletions(s.b) },
		func() error { return s.waitForVersions(s.b) },
		func() error { return s.runCommand(s.b, nil, "compare", replicatedBucket) },
	)
}

func (s *siteFailover) waitForDelivery() error {
	ctx, cancel := context.WithTimeout(s.ctx, s.getStepTimeout())
	defer cancel()
	primary, err := s.firstCluster.Admin.OpenSite(ctx, replicatedBucket)
	if err != nil {
		return err
	}
	_, err = primary.WaitForDelivery(ctx)
	return err
}

// repeatMessages requires isAccepted of the answer to each of the old messages.
func (s *siteFailover) repeatMessages(isAccepted bool) error {
	s.logEvent("a resumed replicator repeats %d old messages", len(s.oldMessages))
	s.addCount("repeated_messages", len(s.oldMessages))
	return sched.TryEach(sched.System{}, len(s.oldMessages), 4, func(index int) error {
		return s.waitUntil("site-b answers an old message", func() error {
			status, err := repeatMessage(s.ctx, s.oldMessages[index], s.b.Endpoints[index%len(s.b.Endpoints)])
			if status == http.StatusOK && !isAccepted {
				s.addViolation("unfenced-replicator", "site-b has accepted a message after the failover")
			} else if err == nil && status != http.StatusOK && (isAccepted || status != http.StatusConflict) {
				err = fmt.Errorf("status=%d", status)
			}
			return err
		})
	})
}

func (s *siteFailover) resumeReplicator() error {
	if err := s.repeatMessages(true); err != nil {
		return err
	}
	return s.checkDeletions(s.b)
}

func (s *siteFailover) losePrimary() error {
	s.logEvent("the network between the sites fails; site-a takes %d further writes and %[1]d deletes, and is then paused", siteGroupSize)
	s.a.proxy.isCut.Store(true)
	s.b.proxy.isCut.Store(true)
	unreplicated, err := s.putVersions(s.a, "unreplicated/", siteGroupSize, 1000)
	if err != nil {
		return err
	}
	err = errors.Join(s.deleteVersions(s.a, s.backfilled[:siteGroupSize]), s.waitForStatus(s.a, unreplicated[0], types.ReplicationStatusPending))
	for _, process := range s.firstCluster.Processes() {
		err = errors.Join(err, process.Pause())
	}
	return err
}

func (s *siteFailover) failOver() error {
	if err := s.runCommand(s.b, nil, "failover", replicatedBucket, "--yes"); err != nil {
		return err
	}
	s.logEvent("clients of site-b write %d versions, and delete %d that site-a holds", 2*siteGroupSize, siteGroupSize)
	_, err := s.putVersions(s.b, "backfilled/", 2*siteGroupSize, 500)
	return errors.Join(err, s.deleteVersions(s.b, s.backfilled[siteGroupSize:]))
}

func (s *siteFailover) returnPrimary() (err error) {
	s.logEvent("site-a resumes as a primary, with its backlog")
	s.a.proxy.isCut.Store(false)
	s.b.proxy.isCut.Store(false)
	for _, process := range s.firstCluster.Processes() {
		err = errors.Join(err, process.Resume())
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.getStepTimeout())
	defer cancel()
	if err := errors.Join(err, s.firstCluster.WaitUntilReady(ctx), s.repeatMessages(false)); err != nil {
		return err
	}
	return s.waitUntil("site-a shows its refused backlog", func() error {
		links, err := s.firstCluster.Admin.ListLinks(s.ctx)
		if err == nil && (links[0].Queue == nil || !strings.Contains(links[0].Queue.LastError, "failback")) {
			err = fmt.Errorf("queue=%+v queue_error=%q", links[0].Queue, links[0].QueueError)
		}
		return err
	})
}

func (s *siteFailover) failBack() error {
	var result struct {
		Plan struct{ Unreplicated admin.Link }
	}
	if err := s.runCommand(s.a, &result, "failback", replicatedBucket, "--peer-config", s.b.AdminConfigPath, "--yes"); err != nil {
		return err
	}
	counts := result.Plan.Unreplicated.Report.Counts
	missingCount := int(counts.Missing)
	s.addCount("unreplicated_versions", missingCount)
	if missingCount != siteGroupSize || counts.CountProblems() != counts.Missing {
		s.addViolation("unlisted-version", fmt.Sprintf("the failback lists counts=%+v, expected only missing=%d", counts, siteGroupSize))
	}
	if _, err := s.putVersions(s.a, "returned/", siteGroupSize, 1000); err != nil {
		return err
	}
	return s.runSteps(
		func() error { return errors.Join(s.waitForVersions(s.a), s.waitForVersions(s.b), s.checkReadOnly(s.b)) },
		func() error { return s.runCommand(s.b, nil, "compare", replicatedBucket) },
	)
}

// switchSites is a planned switch to a replica whose latest run is a comparison, which fetches nothing.
func (s *siteFailover) switchSites() error {
	var result struct {
		Plan struct{ Backfill admin.Link }
	}
	if err := s.runCommand(s.b, &result, "failback", replicatedBucket, "--peer-config", s.a.AdminConfigPath, "--yes"); err != nil {
		return err
	}
	if run := result.Plan.Backfill; run.IsVerification || !run.IsDone {
		s.addViolation("unlisted-version", fmt.Sprintf("the switch has relied on run=%+v, expected a finished backfill", run.Import))
	}
	return errors.Join(s.waitForVersions(s.b), s.checkReadOnly(s.a))
}
