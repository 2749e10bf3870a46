package object

import (
	"bytes"
	"io"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	hotExtentSize   = 4 << 20
	slowExtentCount = 16
	slowCopyDelay   = 1900 * time.Millisecond
)

// putWithSlowRebuild kills a holder before the last byte. Each later copy occupies a shared link for slowCopyDelay.
func (f *fixture) putWithSlowRebuild(afterKill func()) (copyCount int) {
	hook := hookReader(func() {
		f.runtime.Sleep(time.Second)
		f.killHolders(1)
		f.runtime.Go(afterKill)
		voters, linkFreeAt := f.listVoters(), time.Time{}
		f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			switch {
			case method.Name != "blob.put" || f.cluster.Node(ring.NodeID(to.ID)).Process.IsKilled():
				return 0, false
			case to == rpc.NodePeer(voters[4]):
				return 0, true
			}
			copyCount++
			delay := max(linkFreeAt.Sub(f.runtime.Now()), 0) + slowCopyDelay
			linkFreeAt = f.runtime.Now().Add(delay)
			return delay, false
		}
	})
	data := make([]byte, slowExtentCount*hotExtentSize+1)
	body := io.MultiReader(bytes.NewReader(data[1:]), hook, bytes.NewReader(data[:1]))
	_, err := f.gateway.Put(PutInput{Target: f.target, Payload: Payload{Reader: body, Size: int64(len(data))}})
	checkCode(f.t, err, "")
	f.checkLiveCopies()
	return copyCount
}

func TestPutOutlastsRebuildThatMakesProgress(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		if copyCount := f.putWithSlowRebuild(func() {}); copyCount < slowExtentCount {
			t.Errorf("copy_count=%d, expected at least %d", copyCount, slowExtentCount)
		}
	})
}

func TestPutCountsHolderThatReturnsDuringRebuild(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		copyCount := f.putWithSlowRebuild(func() {
			f.runtime.Sleep(8 * time.Second)
			f.restartNodes(f.listVoters()[2:3])
		})
		if copyCount < 2 || copyCount >= slowExtentCount {
			t.Errorf("copy_count=%d, expected 2 to %d", copyCount, slowExtentCount-1)
		}
	})
}

func TestSmallPutReplacesReplicaLostDuringSlowRound(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		voters := f.listVoters()
		f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "register.accept" && to != rpc.NodePeer(voters[2]) {
				return 1500 * time.Millisecond, false
			}
			return 0, false
		}
		f.runtime.Go(func() {
			f.runtime.Sleep(300 * time.Millisecond)
			f.killHolders(1)
		})
		f.putObject(f.makeData(100))
		f.checkLiveCopies()
	})
}
