package blob

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestBeginUploadWaitsForTenFragments(t *testing.T) {
	// The delay is below the hedge delay, and above all other latencies of the simulated cluster.
	const putDelay = 6 * time.Millisecond
	for delayedCount, expectedUnfinished := range map[int]bool{1: true, 2: true, 3: false} {
		c := newTestCluster(t, 1, ring.Cold, 14)
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
			if request, isPut := message.(*putRequest); isPut && int(request.Header.Fragment) < delayedCount {
				return putDelay, false
			}
			return 0, false
		}
		id, contents := c.generateContents(4096)
		var upload *Upload
		c.requireSuccess(func() (err error) {
			startedAt := c.world.Now()
			upload, err = c.client.BeginUpload(c.owner, id, Origin{}, contents)
			if elapsed := c.world.Now().Sub(startedAt); err != nil || (elapsed < putDelay) != expectedUnfinished {
				t.Errorf("delayed_count=%d: simulated elapsed=%v error=%v with put_delay=%v", delayedCount, elapsed, err, putDelay)
			}
			if !upload.IsUnfinished() {
				return err
			}
			receipts, err := upload.Finish()
			upload.Receipts = []Receipts{receipts}
			return err
		})
		c.checkWriteRuleOnDisks(upload.Ref)
		slices.Sort(upload.Ref.Devices)
		if len(upload.Receipts[0]) != ring.Cold.CopyCount() ||
			!slices.Equal(upload.Ref.Devices, slices.Sorted(slices.Values(c.placement.BlobPrimaries()))) {
			t.Errorf("delayed_count=%d: receipts=%v devices=%v, expected all primaries", delayedCount, upload.Receipts, upload.Ref.Devices)
		}
	}
}

// The test enumerates all sets of receipts, each also with one void receipt.
func TestCommitRuleSurvivesTwoLossesAndKeepsWriteRule(t *testing.T) {
	list := ring.List{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	placement := ring.Placement{Partition: ring.MakePartitionID(ring.Cold, 0), Current: list}
	for fragments := range allFragments + 1 {
		var receipts Receipts
		for fragment, device := range list {
			if fragments.contains(fragment) {
				receipts = append(receipts, Receipt{Device: device, Incarnation: 1, Fragment: uint8(fragment)})
			}
		}
		for voided := range ring.DeviceID(len(list) + 1) {
			getMinIncarnation := func(device ring.DeviceID) catalog.Incarnation {
				if device == voided {
					return 2
				}
				return 1
			}
			expected := fragments.count() >= 10
			if voided != 0 && fragments.contains(int(voided)-1) {
				expected = CheckWriteRule(placement, []Receipts{receipts}, getMinIncarnation)
			}
			if actual := CheckCommitRule(placement, []Receipts{receipts}, getMinIncarnation); actual != expected {
				t.Fatalf("fragments=%012b voided_device=%d: CheckCommitRule() = %t", fragments, voided, actual)
			}
		}
	}
}

// The coordinator has not seen the late receipt, so only Finish can notice that it is void.
func TestFinishReplacesFragmentLostDuringCommit(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 14)
	c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		if request, isPut := message.(*putRequest); isPut && request.Header.Fragment == 0 {
			return 6 * time.Millisecond, false
		}
		return 0, false
	}
	id, contents := c.generateContents(4096)
	var upload *Upload
	c.requireSuccess(func() (err error) {
		upload, err = c.client.BeginUpload(c.owner, id, Origin{}, contents)
		return err
	})
	if !upload.IsUnfinished() {
		t.Fatal("BeginUpload has waited for the delayed fragment")
	}
	c.world.RunFor(time.Second)
	c.deleteCopy(upload.Ref, 0)
	c.publisher.Publish(catalogtest.MarkLost(c.publisher.Latest(), c.placement.Current[0]))
	c.world.RunFor(time.Second)
	c.requireSuccess(func() error { _, err := upload.Finish(); return err })
	c.checkWriteRuleOnDisks(upload.Ref)
}
