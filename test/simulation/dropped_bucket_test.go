package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

// restoreWithoutNodeCatalogs loses the power and the system disks of all hosts, and restores backup.
func (c *cluster) restoreWithoutNodeCatalogs(backup *state.State, branches ...*catalog.Map) {
	c.restoreWithStoppedHosts((*host).cutPower, backup, branches...)
}

func (c *cluster) restoreWithStoppedHosts(stopHost func(*host), backup *state.State, branches ...*catalog.Map) {
	clusterTime := c.getClusterTime()
	c.controllers.stopLeader()
	for _, h := range c.hosts {
		stopHost(h)
	}
	c.startRestoredLeader(backup, clusterTime, branches...)
	for _, h := range c.hosts {
		h.restorePower()
	}
}

// startRestoredLeader requires that no leader runs. It keeps the device starts of branches, the catalogs of a fork.
func (c *cluster) startRestoredLeader(backup *state.State, clusterTime int64, branches ...*catalog.Map) {
	c.controllers.state = state.New()
	backup.RaiseClusterTime(clusterTime)
	backup.MarkUnconfirmed()
	encoded := testutil.MustSucceed(state.PrepareRestore(backup, backup.Map(), branches...))
	testutil.MustSucceed(c.controllers.applyCommand(state.Command{Restore: encoded}))
	c.applyChange(controlapi.AdminChange{ResumeRemovals: true})
	c.controllers.startLeader(1)
}

func TestRecordsOfDroppedBucketStayAndBlockNothing(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
		dropped, keys := s.createBucket("dropped", nil), s.putObjects("kept-", 6)
		putDroppedObjects := func(prefix string) {
			s.runTask(func() {
				for index := range 6 {
					s.requireCode(s.putObject(catalog.MakeObjectKey(dropped, fmt.Sprint(prefix, index)), 100, object.PutInput{}), "")
				}
			})
		}
		putDroppedObjects("checkpointed-")
		s.world.RunFor(30 * time.Second)
		// Only a sweep, which also lists the dropped blobs, finds the garbage of these.
		s.putObjects("kept-", len(keys))
		putDroppedObjects("recent-")
		s.destroyDisks(0)
		s.restoreWithoutNodeCatalogs(backup)

		s.runUntil(time.Minute, startObserver(s.cluster).expectSafeReport())
		s.runUntil(time.Minute, func() error {
			if slices.ContainsFunc(s.disks.blobList, func(b *storedBlob) bool {
				return b.owner.key.Bucket() != dropped && !b.isReferenced && b.extents[0].fragments[0].live != 0
			}) {
				return errors.New("garbage of the other bucket is not collected")
			}
			return nil
		})
		for _, k := range s.disks.keyList {
			if k.key.Bucket() == dropped && k.key.Kind() == catalog.KindObject {
				testutil.RequireNoError(s.t, s.disks.checkRecordCopies(k, 0, false))
				s.disks.checkCopyCount(k.blobs[0])
			}
		}
	})
}

func TestDroppedBucketStopsNoReclamation(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
	var keys []catalog.Key
	for _, bucket := range []catalog.BucketID{s.createBucket("dropped", nil), s.key.Bucket()} {
		for index := range 8 {
			key := catalog.MakeObjectKey(bucket, fmt.Sprint("deleted-", index))
			s.runTask(func() {
				s.requireCode(s.putObject(key, 100, object.PutInput{}), "")
				s.requireCode(s.deleteObject(key, ""), "")
			})
			keys = append(keys, key)
		}
	}
	s.restoreWithoutNodeCatalogs(backup)
	s.runUntil(5*time.Minute, func() error {
		if slices.ContainsFunc(keys, func(key catalog.Key) bool { return s.disks.getKey(key).held != storedKey{}.held }) {
			return errors.New("a tombstone is not reclaimed")
		}
		return nil
	})
}
