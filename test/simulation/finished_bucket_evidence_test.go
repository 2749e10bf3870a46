package simulation

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestDevicesReturnTheDeletionOfADroppedBucket(t *testing.T) {
	t.Parallel()
	simtest.RedirectLog()
	world := sim.NewWorld(1)
	defer world.Close()
	c := newCluster(world, clusterOptions{
		policy: ring.Hot, partitionCount: 2, timeScale: time.Second, clusterVersion: rpc.SupportedClusterVersion, recordsEvidence: true,
		settings: []string{"node-down-after=2s", "checkpoint-interval=1s", "trash-retention=0s"},
	})
	g := c.startGateway(func(*gateway) {})
	m := &backupModel{gateway: g, objects: c.newUnobservedObjects(g.clients)}
	takeBackup := func() []byte { return c.controllers.state.Snapshot().Encode() }
	restoreBackup := func(encoded []byte) {
		c.restoreWithoutNodeCatalogs(testutil.MustSucceed(state.Decode(encoded)))
		world.RunFor(10 * time.Second)
		c.runUntil(time.Minute, c.checkNodesAreActive)
	}
	emptyBackup := takeBackup()
	deleted, live := c.createBucket(unobservedBucket, nil), c.createBucket("live", nil)
	liveBackup := takeBackup()
	world.RunFor(5 * time.Second)
	m.requireSuccess(func() error {
		target := m.makeTarget(deleted, "open")
		upload, err := m.objects.CreateUpload(object.CreateUploadInput{Target: target})
		if err == nil {
			payload, _ := g.makePayload(100)
			_, err = m.objects.UploadPart(object.UploadPartInput{Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: payload})
		}
		if err == nil && !g.deleteBucket(c.getMap().FindBucket(deleted)) {
			err = errors.New("the bucket is not deleted")
		}
		return err
	})
	world.RunFor(2 * time.Minute)
	requireFinished := func(id catalog.BucketID, expected bool) {
		t.Helper()
		if m := c.getMap(); !m.IsBucketDropped(id) || m.IsDroppedBucketFinished(id) != expected {
			t.Fatalf("bucket_id=%d finished_ids=%v, expected a dropped bucket with is_finished=%t", id, m.FinishedDroppedBuckets, expected)
		}
	}
	restoreBackup(emptyBackup)
	requireFinished(deleted, true)
	requireFinished(live, false)

	// Clients may write to the bucket after this restore, so the evidence ends, also that in an earlier backup.
	finishedBackup := takeBackup()
	restoreBackup(liveBackup)
	restoreBackup(finishedBackup)
	requireFinished(deleted, false)
	testutil.RequireNoError(t, c.violation)
}
