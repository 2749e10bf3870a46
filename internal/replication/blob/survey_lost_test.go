package blob

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

func TestSurveyFindsLastCopyOnDeviceWhoseDrainWasCanceled(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, _ := c.uploadBlob(100)
	c.deleteCopy(upload.Ref, 1)
	c.deleteCopy(upload.Ref, 2)
	partition := c.placement.Partition
	c.publisher.Publish(catalogtest.CommitMove(catalogtest.StartReplacement(c.publisher.Latest(), partition, 0, 6), partition))
	c.world.RunFor(time.Minute)
	// The holder has received its copy by a move, so the record does not name it.
	upload.Ref.Devices = nil
	setDown := func(position int, isDown bool) {
		c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), ring.NodeID(c.placement.Current[position]), isDown))
		c.world.RunFor(time.Minute)
	}
	setDown(0, true)
	var status *Status
	c.requireSuccess(func() error {
		options := SurveyOptions{PageTimeout: time.Second, IsExhaustive: true}
		status = c.client.Survey(c.getLatestPlacement(), []Reference{{c.owner, upload.Ref}}, options)[0]
		return nil
	})
	if status.IsLost(c.publisher.Latest()) {
		t.Error("the blob counts as lost while its holder is down")
	}
	setDown(0, false)
	setDown(4, true)
	if margin := c.surveyBlob(upload.Ref).ComputeMargin(); margin != 0 {
		t.Fatalf("margin=%d beside a silent handoff, expected one copy", margin)
	}
	if !c.repairBlob(upload.Ref, false, 3).IsComplete() {
		t.Error("the blob is incomplete after its repair")
	}
}

func TestSurveyAfterARestoreFindsLastCopyOnDrainedDevice(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, _ := c.uploadBlob(100)
	c.deleteCopy(upload.Ref, 1)
	c.deleteCopy(upload.Ref, 2)
	upload.Ref.Devices = nil
	partition, holder := c.placement.Partition, c.placement.Current[0]
	m := catalogtest.CommitMove(catalogtest.StartReplacement(c.publisher.Latest(), partition, 0, 6), partition)
	m = catalogtest.UpdateDevice(m, holder, func(device *catalog.Device) { device.Weight, device.IsDrained = 0, true })
	publishHolderState := func(isDown, isRemoved bool) {
		m = catalogtest.UpdateDevice(m, holder, func(device *catalog.Device) { device.IsRemoved = isRemoved })
		m = catalogtest.SetNodeDown(m, ring.NodeID(holder), isDown)
		c.publisher.Publish(m)
		c.world.RunFor(time.Minute)
	}
	requireLoss := func(isDown, isRemoved, expectedLoss bool) {
		t.Helper()
		publishHolderState(isDown, isRemoved)
		var status *Status
		c.requireSuccess(func() error {
			options := SurveyOptions{PageTimeout: time.Second, IsExhaustive: true}
			status = c.client.Survey(c.getLatestPlacement(), []Reference{{c.owner, upload.Ref}}, options)[0]
			return nil
		})
		if status.IsLost(m) != expectedLoss {
			t.Errorf("is_lost=%t with is_down=%t and is_removed=%t, expected %t", !expectedLoss, isDown, isRemoved, expectedLoss)
		}
	}
	// Without a restore, a drained device that is switched off delays no verdict.
	requireLoss(true, false, true)
	m = catalogtest.Apply(m, catalog.Delta{Epoch: m.Epoch + 2, SkippedEpochs: []catalog.EpochRange{{After: m.Epoch, Before: m.Epoch + 2}}})
	requireLoss(true, false, false)
	requireLoss(true, true, true)
	requireLoss(false, true, false)
	requireLoss(false, false, false)
	if !c.repairBlob(upload.Ref, false, 3).IsComplete() {
		t.Error("the blob is incomplete after its repair")
	}
}
