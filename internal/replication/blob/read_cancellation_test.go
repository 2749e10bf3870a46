package blob

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

func TestOnlyReplacedReadIsCancelled(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(1 << 20)
		var expected, cancelled []cancelRequest
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
			switch request := message.(type) {
			case *cancelRequest:
				cancelled = append(cancelled, *request)
			case *readRequest:
				if expected == nil {
					expected = []cancelRequest{{Device: request.Route.Device, ReadID: request.ReadID}}
					return 100 * time.Millisecond, false
				}
			}
			return 0, false
		}
		c.checkRange(upload.Ref, contents, 0, 100)
		c.checkRange(upload.Ref, contents, 0, 100)
		if !slices.Equal(cancelled, expected) {
			t.Errorf("cancelled=%v, expected %v", cancelled, expected)
		}
	})
}

func TestSingleReadsOfRepairKeepItsPriority(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		statuses := c.surveyDamagedBlobs(1)
		c.deleteCopy(statuses[0].Ref, 0)
		reads := c.recordReads()
		c.requireRepair(statuses)
		hasOtherPriority := func(read *readRequest) bool { return storage.Priority(read.Priority) != storage.PriorityRepair }
		if len(*reads) == 0 || slices.ContainsFunc(*reads, hasOtherPriority) {
			t.Errorf("read_count=%d, expected some reads, all with PriorityRepair", len(*reads))
		}
	})
}
