package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

func TestWriteThroughLongReplacedCoordinatorSucceeds(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		voters := f.listVoters()
		node := f.cluster.Node(voters[1])
		successor := NewService(node.Environment, node.Records, node.Blobs)
		f.cluster.Network.SetLinkCut(rpc.NodePeer(voters[1]), rpc.NodePeer(voters[0]), true)
		// The second write drops the first from the history.
		for range 2 {
			checkCode(t, f.makePut(100)(successor), "")
			f.runtime.Sleep(40 * time.Second)
		}
		f.cluster.Network.Heal()
		f.putObject(f.makeData(100))
	})
}

func TestReplyFromBeforePauseGivesNoRecentVersion(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		client, hasPaused, observeCount := f.cluster.NewClient(rpc.RoleGateway), false, 0
		gateway := NewService(client.Environment, client.Records, client.Blobs)
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			switch {
			case method.Name == "register.accept" && !hasPaused:
				hasPaused = true
				client.Process.Pause()
			case method.Name == "register.observe" && hasPaused:
				observeCount++
			}
			return 0, false
		}
		client.Process.Go(func() {
			checkCode(t, f.makePut(100)(gateway), "")
			checkCode(t, f.makePut(100)(gateway), "")
		})
		f.runtime.Sleep(8 * time.Second)
		client.Process.Resume()
		f.runtime.Sleep(time.Second)
		checkEqual(t, "observe_count", observeCount, 1)
	})
}

func TestCoordinatorConfirmsItsBallotAfterSuspension(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		measurePut := func() (requestCount int) {
			f.runtime.Sleep(100 * time.Millisecond)
			f.cluster.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				if from.Role == rpc.RoleNode && method.Name == "register.fetch" {
					requestCount++
				}
				return 0, false
			}
			f.putObject(f.makeData(100))
			return requestCount
		}
		checkEqual(t, "read_count before the suspension", measurePut(), 0)
		f.cluster.Node(f.listVoters()[0]).Process.AddSuspension(time.Hour)
		checkEqual(t, "has_read after the suspension", measurePut() > 0, true)
		checkEqual(t, "read_count after the confirmation", measurePut(), 0)
	})
}
