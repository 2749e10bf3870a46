package scenario

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/diskcheck"
)

const (
	archiveBucket = "archive"
	// transitionHostCount nodes run the transitions, for transitionGroupSize objects of each fate.
	transitionHostCount, transitionGroupSize = 3, 30
)

// PausedTransition resumes daemons that were about to replace replicas with fragments, after clients have changed the objects.
var PausedTransition = &Scenario{
	Name: "paused-transition", Summary: "Resume daemons that planned transitions before overwrites, deletes and a rebalance",
	DefaultNodeCount: devcluster.DefaultNodeCount, removalDelay: planDelay,
	injectFaults: func(r *run) error {
		s := &pausedTransition{run: r, hosts: r.shuffleHosts()}
		return r.runSteps(s.writeObjects, s.holdDaemons, s.changeObjects, s.resumeDaemons, s.verifyWithoutTwoNodes)
	},
}

type pausedTransition struct {
	*run
	// hosts starts with the first primaries of all objects.
	hosts                      []host
	kept, overwritten, deleted *fixture
}

func (s *pausedTransition) writeObjects() error {
	if err := s.gateways.CreateBucket(s.ctx, archiveBucket, ring.Hot.String()); err != nil {
		return err
	}
	selectedCount := 0
	isSelected := func(placement ring.Placement) bool {
		if placement.Current[0] != s.hosts[selectedCount%transitionHostCount].device {
			return false
		}
		selectedCount++
		return true
	}
	var errs [3]error
	s.kept, errs[0] = s.planFixture(s.gateways, []string{archiveBucket}, "kept/", transitionGroupSize, isSelected)
	s.overwritten, errs[1] = s.planFixture(s.gateways, []string{archiveBucket}, "overwritten/", transitionGroupSize, isSelected)
	s.deleted, errs[2] = s.planFixture(s.gateways, []string{archiveBucket}, "deleted/", transitionGroupSize, isSelected)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	return s.runSteps(s.kept.putObjects, s.overwritten.putObjects, s.deleted.putObjects)
}

// makeTransitionRule makes every current version above minSize bytes due at once, and every other on the next lifecycle day.
func makeTransitionRule(minSize int64) types.LifecycleRule {
	return types.LifecycleRule{
		ID: new("transition"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{ObjectSizeGreaterThan: &minSize},
		Transitions: []types.Transition{{
			Date: new(time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)), StorageClass: types.TransitionStorageClassGlacierIr,
		}},
		NoncurrentVersionTransitions: []types.NoncurrentVersionTransition{{
			NoncurrentDays: new(int32(0)), StorageClass: types.TransitionStorageClassGlacierIr,
		}},
	}
}

// holdDaemons pauses every daemon, so that no substitute sends the held requests.
func (s *pausedTransition) holdDaemons() error {
	if err := s.kept.putLifecycleRules(makeTransitionRule(0)); err != nil {
		return err
	}
	plannedCount, err := sumOverHosts(s.hosts[:transitionHostCount], func(h host) (int, error) {
		count, err := s.waitForPlan(h, func(name string) bool { return name == string(removal.JobTransition) }, true)
		return count, errors.Join(err, h.daemon.Pause())
	})
	s.addCount("planned_transitions", plannedCount)
	s.logEvent("SIGSTOP holds %d daemons whose nodes have copied and verified %d versions", transitionHostCount, plannedCount)
	return errors.Join(err, signalDaemons(s.hosts[transitionHostCount:], (*devcluster.Process).Pause))
}

func (s *pausedTransition) changeObjects() error {
	s.logEvent("clients overwrite %d objects and delete %d, and a rebalance starts", transitionGroupSize, transitionGroupSize)
	return s.runSteps(s.overwritten.overwriteObjects, s.deleted.deleteObjects, func() error {
		return errors.Join(s.changeSettings(append([]string{"lifecycle-day=2s"}, shortRetentions...)...),
			s.changeWeights(s.hosts[len(s.hosts)-1].makeWeight(fullWeight/2)))
	})
}

func (s *pausedTransition) resumeDaemons() error {
	if err := signalDaemons(s.hosts, (*devcluster.Process).Resume); err != nil {
		return err
	}
	err := s.waitUntil("all versions have their cold class", func() error {
		return errors.Join(s.kept.checkTransitioned(), s.overwritten.checkTransitioned())
	})
	s.logEvent("resumed the daemons: all %d remaining versions are GLACIER_IR", 2*transitionGroupSize)
	return cmp.Or(err, s.runSteps(s.verifyObjects, s.clearRemovalDelay, s.waitForMoves, s.waitForCollection, s.waitForRepair))
}

// clearRemovalDelay follows the held requests. A node plans for one device at a time, so planDelay would add up over its devices.
func (s *pausedTransition) clearRemovalDelay() error {
	if s.options.DeviceCount <= 1 {
		return nil
	}
	return signalDaemons(s.hosts, (*devcluster.Process).ClearRemovalDelay)
}

// waitForCollection requires that the replicas, and the fragments of the refused transitions, leave the disks.
func (s *pausedTransition) waitForCollection() error {
	bucket, expectedCount := s.kept.objects[0].key.Bucket(), 2*transitionGroupSize*ring.Cold.CopyCount()
	return s.waitUntil("only the fragments of the remaining versions are stored", func() error {
		disks, err := s.snapshotDisks(s.hosts...)
		copyCount := 0
		for _, d := range disks {
			copyCount += len(slices.DeleteFunc(d.Copies, func(stored diskcheck.Copy) bool { return stored.Owner.Bucket() != bucket }))
		}
		if err == nil && copyCount != expectedCount {
			return fmt.Errorf("copy_count=%d, expected %d", copyCount, expectedCount)
		}
		return err
	})
}

func (s *pausedTransition) verifyObjects() error {
	return s.runSteps(s.kept.verifyObjects, s.overwritten.verifyObjects, func() error {
		return s.deleted.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
			body, err := o.readBody(ctx, client)
			if body != nil {
				s.addViolation("revived-object", fmt.Sprintf("GET of bucket=%s key=%s has found a deleted object", o.bucket, o.name))
			}
			return err
		})
	})
}

func (s *pausedTransition) verifyWithoutTwoNodes() error {
	first, second := s.hosts[0].node, s.hosts[1].node
	s.logEvent("no replica is left; killing %s and %s", first.Name, second.Name)
	return s.runSteps(first.Kill, second.Kill, s.verifyObjects, first.Start, second.Start, s.waitUntilReady)
}

func (f *fixture) overwriteObjects() error {
	for index := range f.objects {
		f.objects[index].generation++
	}
	return f.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &o.bucket, Key: &o.name, Body: bytes.NewReader(o.makeBody())})
		return err
	})
}

func (f *fixture) checkTransitioned() error {
	var remainingCount atomic.Int64
	err := f.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
		output, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &o.bucket, Key: &o.name})
		if err == nil && output.StorageClass != types.StorageClassGlacierIr {
			remainingCount.Add(1)
		}
		return err
	})
	if count := remainingCount.Load(); count > 0 {
		return fmt.Errorf("object_count=%d with prefix=%s have another storage class", count, f.prefix)
	}
	return err
}
