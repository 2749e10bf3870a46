package blob

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRepairSendsFewInventoriesToLateDevice(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 14)
	upload, _, err := c.tryUpload(1000)
	testutil.RequireNoError(t, err)
	late, isLate, requestCount := c.placement.Current[1], true, 0
	c.network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		isDropped := isLate && to == rpc.NodePeer(late) && method == &inventoryMethod.Descriptor
		if isDropped {
			requestCount++
		}
		return 0, isDropped
	}
	isSilent := func(backsOff bool) bool {
		var status *Status
		c.requireSuccess(func() error {
			options := SurveyOptions{PageTimeout: time.Second, BacksOff: backsOff}
			status = c.client.Survey(c.placement, []Reference{{c.owner, upload.Ref}}, options)[0]
			return nil
		})
		return slices.Contains(status.SilentDevices, late)
	}
	for range 100 {
		if !isSilent(true) {
			t.Fatalf("device=%d has not answered, but does not count as silent", late)
		}
		c.world.RunFor(time.Second)
	}
	if requestCount > 20 {
		t.Errorf("request_count=%d for 100 surveys, expected at most 20", requestCount)
	}
	isLate = false
	if isSilent(false) {
		t.Error("the backoff of repair applies to another survey")
	}
	c.world.RunFor(2 * lateInventoryBackoff.Max)
	if isSilent(true) {
		t.Errorf("device=%d counts as silent after its backoff", late)
	}
}
