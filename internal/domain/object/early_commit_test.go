package object

import (
	"slices"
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

func TestColdPutCommitsBeforeItsSlowestFragmentAndAnswersAfter(t *testing.T) {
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
		if updateDelay, answerDelay := updatedAt.Sub(startedAt), f.runtime.Now().Sub(startedAt); updateDelay >= putDelay ||
			answerDelay < putDelay {
			t.Errorf("simulated update_delay=%v answer_delay=%v, expected them around put_delay=%v", updateDelay, answerDelay, putDelay)
		}
	})
}

func TestColdPutWithoutDataFragmentHasUnknownOutcome(t *testing.T) {
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		var methods []string
		f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			methods = append(methods, method.Name)
			return 0, method.Name == "blob.put" && (f.isFirstFragmentHolder(to) || slices.Contains(methods, "register.update"))
		}
		data := f.makeData(100)
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(data)})
		checkCode(t, err, CodeServiceUnavailable)
		f.runtime.Sleep(time.Minute)
		if slices.Contains(methods, "register.abandon_write") {
			t.Error("an applied write was abandoned")
		}
		f.checkContents(GetInput{Target: f.target}, data)
	})
}

// Only the coordinator learns of the loss, and only the gateway has the receipt that it voids.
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
