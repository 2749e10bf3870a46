package object

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// delayedRecords runs afterCommit between a write and its answer, where the coordinator waits for the listing index.
type delayedRecords struct {
	Records
	afterCommit func()
}

func (r delayedRecords) Commit(write register.Write, change register.Change) ([]byte, error) {
	defer r.afterCommit()
	return r.Records.Commit(write, change)
}

func TestSmallPutReplacesReplicasLostBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	for _, expected := range []Code{"", CodeServiceUnavailable} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, expected != "" && method.Name == "blob.put"
			}
			f.gateway.records = delayedRecords{f.gateway.records, func() {
				f.killHolders(2)
				f.runtime.Sleep(time.Second)
			}}
			_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(f.makeData(100))})
			checkCode(t, err, expected)
			if err == nil {
				f.checkLiveCopies()
			}
		})
	}
}

// The coordinator stops after all primaries have accepted the record, so the retry finds the write applied.
func TestRetriedSmallPutReplacesReplicaOfItsCoordinator(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.deleteVersion("")
		coordinator := f.cluster.Node(ring.NodeID(f.locateKey().Current[0]))
		var gateway rpc.Peer
		f.cluster.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "register.update" {
				if gateway == from && !coordinator.Process.IsKilled() {
					return time.Second, false
				}
				gateway = from
			} else if method.Name == "register.accept" && from == rpc.NodePeer(coordinator.ID) {
				f.cluster.Network.SetLinkCut(from, gateway, true)
			}
			return 0, false
		}
		f.runtime.Go(func() {
			f.runtime.Sleep(100 * time.Millisecond)
			// The next coordinator then has no reason to propose the record with its blob.
			coordinator.Process.Go(func() {
				checkCode(t, coordinator.TakeCheckpoint(f.partition), "")
				f.runtime.Go(func() {
					f.runtime.Sleep(500 * time.Millisecond)
					f.cluster.Kill(coordinator.ID)
				})
			})
		})
		f.putObject(f.makeData(100))
		if !coordinator.Process.IsKilled() {
			t.Error("the put returned before its coordinator was killed")
		}
		f.checkLiveCopies()
	})
}

// One proposal omits the blobs that its later updates replace.
func TestSlowSmallPutsThatReplaceEachOtherSucceed(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.gateway.records = delayedRecords{f.gateway.records, func() { f.runtime.Sleep(time.Second) }}
		sched.ForEach(f.runtime, 8, 8, func(int) { f.putObject(f.makeData(100)) })
	})
}

func TestConfirmationOfSmallPutDoesNotWaitForPausedNode(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		f.cluster.Node(ring.NodeID(f.locateKey().Current[2])).Process.Pause()
		var committedAt time.Time
		f.gateway.records = delayedRecords{f.gateway.records, func() {
			f.runtime.Sleep(time.Second)
			committedAt = f.runtime.Now()
		}}
		f.putObject(f.makeData(100))
		if duration := f.runtime.Now().Sub(committedAt); duration > 300*time.Millisecond {
			t.Errorf("the confirmation has a simulated duration=%v, expected one hedge delay", duration)
		}
	})
}

func TestSlowSmallPutsThatReplaceNullVersionOfPagedKeySucceed(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		f.spillExistingVersions()
		f.updateBucket(setVersioning(VersioningSuspended))
		f.gateway.records = delayedRecords{f.gateway.records, func() { f.runtime.Sleep(time.Second) }}
		sched.ForEach(f.runtime, 8, 8, func(int) { f.putObject(f.makeData(100)) })
	})
}

// spillExistingVersions adds versions until the key has a page.
func (f *fixture) spillExistingVersions() {
	for range machine.KeptVersionCount + 1 {
		f.putObject(f.makeData(1))
	}
	checkCode(f.t, f.openRequest().spillVersions(new(f.readValue()), false), "")
	checkEqual(f.t, "page_count", len(f.readValue().Pages), 1)
}

func TestSlowSmallPutNeedsReplicasAfterItsVersionIsPaged(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		records := f.gateway.records
		f.gateway.records = delayedRecords{records, func() {
			f.gateway.records = records
			f.spillExistingVersions()
			f.killHolders(1)
			f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, method.Name == "blob.put"
			}
			f.runtime.Sleep(time.Second)
		}}
		_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(f.makeData(100))})
		checkCode(t, err, CodeServiceUnavailable)
	})
}
