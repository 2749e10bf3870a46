package object

import (
	"bytes"
	"io"
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// hookReader is an empty body that runs when it is read.
type hookReader func()

func (r hookReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// makeInterruptedPayload calls interrupt after the first 8 MiB have been stored.
func (f *fixture) makeInterruptedPayload(interrupt func()) Payload {
	data := f.makeData(9 << 20)
	hook := hookReader(func() {
		f.runtime.Sleep(100 * time.Millisecond)
		interrupt()
	})
	return Payload{Reader: io.MultiReader(bytes.NewReader(data[1:]), hook, bytes.NewReader(data[:1])), Size: int64(len(data))}
}

// killHolders kills the nodes of count positions, up to the last replica or data fragment. No Map marks them down.
func (f *fixture) killHolders(count int) {
	end := min(f.partition.Policy().CopyCount(), ring.DataFragmentCount)
	for _, device := range f.locateKey().Current[end-count : end] {
		f.cluster.Kill(ring.NodeID(device))
	}
}

// checkLiveCopies requires that the disks of the live nodes meet the write rule for every stored extent of the key.
func (f *fixture) checkLiveCopies() {
	f.t.Helper()
	byExtent := map[blob.CopyID]blob.Receipts{}
	for _, node := range f.cluster.Nodes {
		if node.Process.IsKilled() || node.Store.Status().IsOffline {
			continue
		}
		checkCode(f.t, node.Disk.Blobs.ScanCopies(f.partition, f.key, f.key.PrefixEnd(), func(stored blob.CopyInfo) bool {
			extent := blob.CopyID{Blob: stored.Header.ID, Extent: stored.Header.Extent}
			byExtent[extent] = append(byExtent[extent], blob.Receipt{Device: node.Disk.ID, Fragment: stored.Header.Fragment})
			return true
		}), "")
	}
	if len(byExtent) == 0 {
		f.t.Error("no live node has a copy")
	}
	for extent, receipts := range byExtent {
		if !blob.CheckWriteRule(f.locateKey(), []blob.Receipts{receipts}, func(ring.DeviceID) catalog.Incarnation { return 0 }) {
			f.t.Errorf("extent=%d has live_copies=%v, which do not meet the write rule", extent.Extent, receipts)
		}
	}
}

func TestPutReplacesCopiesLostDuringUpload(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: f.makeInterruptedPayload(func() { f.killHolders(2) })})
		checkCode(t, err, "")
		f.checkLiveCopies()
	})
}

// The node keeps answering, so the gateway does not suspect it.
func TestPutReplacesCopyOnDiskThatFailedDuringUpload(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		holder := f.cluster.Node(ring.NodeID(f.locateKey().Current[2]))
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: f.makeInterruptedPayload(func() { holder.Store.SetOffline(true) })})
		checkCode(t, err, "")
		f.checkLiveCopies()
	})
}

func TestUploadPartReplacesCopiesLostDuringUpload(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		payload := f.makeInterruptedPayload(func() { f.killHolders(2) })
		_, err := f.gateway.UploadPart(UploadPartInput{Target: f.target, UploadID: f.createUpload(checksum.None), PartNumber: 1, Payload: payload})
		checkCode(t, err, "")
		f.checkLiveCopies()
	})
}

func TestPutHasNoEffectIfLostCopiesCannotBeReplaced(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		previous, isConfirming := f.makeData(100), false
		f.putObject(previous)
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			isConfirming = isConfirming || method.Name == "blob.inventory"
			return 0, isConfirming && method.Name == "blob.put"
		}
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: f.makeInterruptedPayload(func() { f.killHolders(2) })})
		checkCode(t, err, CodeSlowDown)
		f.checkContents(GetInput{}, previous)
	})
}

// The blob has one extent. Its holders die while another put, or the update, is delayed.
func TestPutReplacesCopiesLostDuringSlowRequest(t *testing.T) {
	t.Parallel()
	for _, delayedMethod := range []string{"blob.put", "register.update"} {
		runWithBothPolicies(t, func(_ *testing.T, f *fixture) {
			list, isDelaying := f.locateKey().Current, true
			holder := list[min(f.partition.Policy().CopyCount(), ring.DataFragmentCount)-1]
			f.cluster.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				if isDelaying && method.Name == delayedMethod && to != f.cluster.Map().DevicePeer(holder) {
					return 2 * time.Second, false
				}
				return 0, false
			}
			f.runtime.Go(func() {
				f.runtime.Sleep(time.Second)
				f.killHolders(1)
				isDelaying = false
			})
			f.putObject(f.makeData(100 << 10))
			f.checkLiveCopies()
		})
	}
}

// isFirstFragmentHolder requires one device on each node.
func (f *fixture) isFirstFragmentHolder(peer rpc.Peer) bool {
	return peer == f.cluster.Map().DevicePeer(f.locateKey().Current[0])
}

func TestColdPutCommitsAfterItsSlowestDataFragment(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		if copyCount := f.putWithSlowRebuild(func() {}); copyCount < slowExtentCount {
			t.Errorf("copy_count=%d, expected at least %d", copyCount, slowExtentCount)
		}
	})
}

func TestPutCountsHolderThatReturnsDuringRebuild(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
