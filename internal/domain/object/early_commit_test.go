package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// isFirstFragmentHolder requires one device on each node.
func (f *fixture) isFirstFragmentHolder(peer rpc.Peer) bool {
	return peer == f.cluster.Map().DevicePeer(f.locateKey().Current[0])
}

func TestColdPutCommitsAfterItsSlowestDataFragment(t *testing.T) {
	const putDelay = 8 * time.Millisecond
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		var updatedAt time.Time
		f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "register.update" {
				updatedAt = f.runtime.Now()
			}
			if method.Name == "blob.put" && f.isFirstFragmentHolder(to) {
				return putDelay, false
			}
			return 0, false
		}
		startedAt := f.runtime.Now()
		f.putObject(f.makeData(100))
		if updateDelay := updatedAt.Sub(startedAt); updateDelay < putDelay {
			t.Errorf("simulated update_delay=%v, expected at least put_delay=%v", updateDelay, putDelay)
		}
	})
}

func TestColdPutWithoutDataFragmentHasNoEffect(t *testing.T) {
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		previous, putCount := f.makeData(100), 0
		f.putObject(previous)
		f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name != "blob.put" {
				return 0, false
			}
			putCount++
			return 0, f.isFirstFragmentHolder(to) || putCount > ring.Cold.CopyCount()
		}
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(f.makeData(100))})
		checkCode(t, err, CodeSlowDown)
		f.runtime.Sleep(time.Minute)
		f.checkContents(GetInput{}, previous)
	})
}

// Only the coordinator learns of the loss.
func TestColdPutThroughStaleGatewayReplacesLostFragment(t *testing.T) {
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		f.cluster.Publisher.MaxDelay = 1000 * time.Hour
		holder := f.cluster.Map().FindDevice(f.locateKey().Current[ring.DataFragmentCount-1]).Node
		hasLostDisk, isStoredAgain := false, false
		f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			switch {
			case method.Name == "blob.put" && to == rpc.NodePeer(holder):
				isStoredAgain = hasLostDisk
				return 8 * time.Millisecond, false
			case method.Name == "register.update":
				return 300 * time.Millisecond, false
			}
			return 0, false
		}
		f.runtime.Go(func() {
			f.runtime.Sleep(50 * time.Millisecond)
			f.cluster.RestartWithLoss(holder, nil)
			hasLostDisk = true
		})
		f.putObject(f.makeData(100))
		if !isStoredAgain {
			t.Errorf("the PUT has succeeded without the data fragment that node=%d lost before the commit", holder)
		}
	})
}
