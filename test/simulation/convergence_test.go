package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
)

const (
	listingTimeout  = time.Minute
	progressTimeout = 2 * time.Minute
	repairTimeout   = 5 * time.Minute
	// clockSynchronizationDelay covers the poll that corrects the reference time after a clock has jumped.
	clockSynchronizationDelay = controlapi.MaxPollWait + time.Second
	// skipInterval is the time between two skips to the next audit and the end of all backoffs.
	skipInterval = 15 * time.Second
	skipDuration = 72 * time.Hour
	maxSkipCount = 12
)

// checkConvergence runs after the faults have ended. It returns a gateway without faults.
func (c *cluster) checkConvergence(checkRequestsReturned func() error) *gateway {
	g := c.startGateway(func(*gateway) {})
	synchronizedAt := c.world.Now().Add(clockSynchronizationDelay)
	c.runUntil(listingTimeout, g.checkListings)
	c.runUntil(progressTimeout, func() error { return cmp.Or(checkRequestsReturned(), c.checkNodesAreActive()) })
	c.runUntil(repairTimeout, func() error { return cmp.Or(c.checkRingsAreSettled(), c.disks.checkRedundancy(false)) })
	g.waitForCollection()
	c.world.RunFor(max(0, synchronizedAt.Sub(c.world.Now())))
	return g
}

// waitForCollection requires that the disks end up with exactly the referenced copies on their primaries.
func (g *gateway) waitForCollection() {
	c := g.cluster
	skipAt := c.world.Now().Add(skipInterval)
	c.runUntil(maxSkipCount*skipDuration, func() error {
		g.abortOpenUploads()
		err := cmp.Or(c.checkRingsAreSettled(), c.checkRemovalsAreFinished(), c.disks.checkRedundancy(true), c.disks.checkNoGarbage())
		if err != nil && c.world.Now().After(skipAt) {
			c.Tracef("waiting for collection: %v", err)
			c.Counts["convergence.skip"]++
			c.skipTime(skipDuration)
			skipAt = c.world.Now().Add(skipInterval)
		}
		return err
	})
}

// listCurrentVersions returns the ETags of the chosen records of bucket by name.
func (o *diskOracle) listCurrentVersions(bucket catalog.BucketID) map[string]string {
	etags := map[string]string{}
	for _, k := range o.keyList {
		if k.key.Bucket() == bucket && k.key.Kind() == catalog.KindObject && k.chosen.IsLive() {
			if current := testutil.MustSucceed(object.Summarize(k.chosen.State)).Current; current != nil {
				etags[k.key.Name()] = current.ETag
			}
		}
	}
	return etags
}

// checkListings reads no object, because a read could trigger the feed.
func (g *gateway) checkListings() (err error) {
	g.runTask(func() {
		for bucket := range g.current.AllBucketsByName() {
			if bucket.State != catalog.BucketPurging && err == nil {
				actual, listErr := g.listObjects(bucket.ID, object.MaxPageSize)
				if expected := g.disks.listCurrentVersions(bucket.ID); listErr != nil {
					err = fmt.Errorf("list bucket_id=%d: %w", bucket.ID, listErr)
				} else if !maps.Equal(actual, expected) {
					err = fmt.Errorf("stale listing: bucket_id=%d lists %v, expected %v", bucket.ID, actual, expected)
				}
			}
		}
	})
	return err
}

func (c *cluster) checkRingsAreSettled() error {
	for placement := range c.getMap().AllPlacements() {
		if placement.IsJoint() {
			return fmt.Errorf("unfinished move: placement=%+v", placement)
		}
	}
	for _, d := range c.devices {
		device, isDestroyed := c.getMap().FindDevice(d.device), d.isDetached || d.owner.isDestroyed
		if isDestroyed && c.isListed(d.device) || device.IsRemoved && !isDestroyed && !c.lacksColdSpare(d.device) {
			return fmt.Errorf("unfinished drain: is_destroyed=%v device=%+v", isDestroyed, device)
		}
	}
	return nil
}

// lacksColdSpare reports whether device is on a cold ring that added nodes have created in a hot run,
// and too few nodes remain to replace it.
func (c *cluster) lacksColdSpare(device ring.DeviceID) bool {
	assignable := slices.DeleteFunc(slices.Collect(c.getMap().AllDevices()), func(other *catalog.Device) bool { return !other.IsAssignable() })
	return c.options.getWidestPolicy() == ring.Hot && len(assignable) < ring.Cold.MinListLength() &&
		len(slices.Collect(c.getMap().Rings[ring.Cold].PlacementsWithDevices(device))) > 0
}

func (c *cluster) checkRemovalsAreFinished() error {
	for bucket := range c.getMap().AllBucketsByName() {
		if bucket.State != catalog.BucketActive {
			return fmt.Errorf("unfinished bucket: bucket_id=%d state=%v", bucket.ID, bucket.State)
		}
		for _, name := range slices.Sorted(maps.Keys(c.disks.listCurrentVersions(bucket.ID))) {
			if strings.HasPrefix(name, expiringPrefix) {
				return fmt.Errorf("unfinished expiry: bucket_id=%d name=%q", bucket.ID, name)
			}
		}
	}
	return c.checkTransitionsAreFinished()
}

// checkRedundancy requires every referenced copy on its primary. Unless isAudited, it may be corrupt.
func (o *diskOracle) checkRedundancy(isAudited bool) error {
	return o.checkFragments("missing copy", func(f *storedFragment, expected deviceSet) bool {
		return expected&^f.live == 0 || !isAudited && expected&^(f.live|f.corrupt) == 0
	})
}

func (o *diskOracle) checkFragments(description string, isValid func(f *storedFragment, expected deviceSet) bool) error {
	for _, k := range o.keyList {
		placement, isFinished := testutil.MustSucceed(o.getMap().Locate(k.key)), o.isBucketFinished(k.key)
		for _, b := range k.blobs {
			for _, e := range b.extents {
				for index := range e.fragments {
					var expected deviceSet
					if b.isReferenced && !isFinished {
						expected = findPrimaries(placement, index)
					}
					if !isValid(&e.fragments[index], expected) {
						return fmt.Errorf("%s: %v placement=%+v", description, b, placement)
					}
				}
			}
		}
	}
	return nil
}

func (o *diskOracle) checkNoGarbage() error {
	for _, k := range o.keyList {
		var actual, expected deviceSet
		placement := testutil.MustSucceed(o.getMap().Locate(k.key))
		if k.chosen.IsLive() && !o.isBucketFinished(k.key) && (k.key.Kind() != catalog.KindPart || o.getKey(k.key.Owner()).isUploadOpen(k.key)) {
			expected = makeDeviceSet(placement.Primaries()...)
		}
		for _, d := range o.devices {
			if !k.held[d.device].IsZero() {
				actual |= makeDeviceSet(d.device)
			}
		}
		if actual != expected {
			return fmt.Errorf("misplaced record: key=%v is_live=%v is on devices=%v, expected %v: placement=%+v", k.key,
				k.chosen.IsLive(), actual, expected, placement)
		}
	}
	return o.checkFragments("uncollected copy", func(f *storedFragment, expected deviceSet) bool {
		return (f.live|f.trashed|f.corrupt)&^expected == 0
	})
}

// requireCode reports a violation unless o ended with one of the expected codes.
func (g *gateway) requireCode(o *operation, expected ...object.Code) *operation {
	if !slices.Contains(expected, o.code) {
		g.reportViolation("unexpected outcome, expected one of %q: %v", expected, o)
	}
	return o
}

func (g *gateway) listActiveKeys() []catalog.Key {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.operations)), func(key catalog.Key) bool {
		return g.getMap().FindBucket(key.Bucket()).State != catalog.BucketActive
	})
}

// abortOpenUploads makes replaced parts garbage.
func (g *gateway) abortOpenUploads() {
	g.runTask(func() {
		for _, key := range g.listActiveKeys() {
			if chosen := g.disks.getKey(key).chosen; chosen.IsLive() {
				for _, info := range testutil.MustSucceed(object.Summarize(chosen.State)).Uploads {
					if !isImported(g.getMap(), key.Bucket()) {
						g.abortUpload(&upload{key: key, id: info.UploadID})
						continue
					}
					// The end of an import can leave an upload, and the history observes no update of that bucket.
					target := object.Target{Bucket: key.Bucket(), Name: key.Name(), Authorizer: registertest.Authorizer{}}
					if err := g.newUnobservedObjects(g.clients).AbortUpload(target, info.UploadID); err != nil {
						g.reportViolation("abort upload_id=%s of key=%v: %w", info.UploadID, key, err)
					}
				}
			}
		}
	})
}

// readAllVersions requires that every read succeeds at its first attempt.
func (g *gateway) readAllVersions() {
	g.runTask(func() {
		for _, key := range g.listActiveKeys() {
			for _, found := range g.requireCode(g.listVersions(key), "").found {
				if found.etag != "" {
					// The version may expire meanwhile, which the model checks.
					g.requireCode(g.getObject(key, found.id, 0), "", object.CodeNoSuchVersion)
				}
			}
		}
	})
}

// writeAllPartitions requires that a write to each partition with a key succeeds at its first attempt.
func (g *gateway) writeAllPartitions() {
	g.runTask(func() {
		isWritten := map[ring.PartitionID]bool{}
		for _, key := range g.listActiveKeys() {
			if partition := testutil.MustSucceed(g.current.Locate(key)).Partition; !isWritten[partition] {
				isWritten[partition] = true
				g.requireCode(g.putObject(key, 100, object.PutInput{}), "")
			}
		}
	})
}

// stopHosts cuts the power of count random hosts that hold copies.
func (c *cluster) stopHosts(count int) {
	devices := slices.Clone(c.getMap().Rings[c.options.policy].Placement(0).Current[:c.options.policy.CopyCount()])
	for _, index := range c.world.Random.Perm(len(devices))[:count] {
		c.devices[devices[index]-1].owner.cutPower()
	}
}
