package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

const (
	batchSeedCount = 48
	// batchKeyCount includes the keys of the other actions, so that their writes, locks and restores meet the batches.
	batchKeyCount = 6
)

var requiredBatchCounters = strings.Fields(`batch.node.shared_keys batch.node.shared_versions fault.pause_during_batch
	batch.client.shared_keys batch.client.shared_versions batch.client.unknown_outcome request.register.update_batch
	removal.expired_version removal.purged_version object.restored_version object.paging outcome.AccessDenied
	operation.legal_hold operation.pause_removals ring.move fault.crash_during_batch fault.pause_daemon fault.pause_node`)

// The other simulations seldom have two removals that are due together.
func TestSimulationWithBatches(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, batchSeedCount, runBatchSimulation, requiredBatchCounters...)
}

func TestSimulationWithBatchesReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 2, runBatchSimulation)
}

func runBatchSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	c.history.hasRequestAges = seed%4 == 2
	var receiver *receiver
	if seed%2 == 0 {
		receiver = c.addReceiver("all", "", unlimitedBacklog)
	}
	w := startWorkload(c, false)
	w.needsPagedDelete = seed%4 == 1
	for range len(w.actions) / 8 {
		w.actions = append(w.actions, w.putMany, w.deleteMany)
	}
	w.admin.Go(w.togglePause)
	w.interruptBatches()
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	if receiver == nil {
		w.checkRecovery()
		return c.collectResult()
	}
	c.Stop()
	c.declareDestroyedHosts()
	c.checkConvergence(w.checkWorkersReturned)
	c.runUntil(deliveryTimeout, receiver.checkExactEvents)
	c.history.checkLinearizability()
	return c.collectResult()
}

// drawBatchKeys may repeat a key.
func (w *workload) drawBatchKeys(g *gateway, id catalog.BucketID) []catalog.Key {
	bucket, keys := g.current.FindBucket(id), make([]catalog.Key, 2+w.world.Random.IntN(batchKeyCount))
	for index := range keys {
		keys[index] = w.drawKey(bucket)
		if bucket.Configurations[object.LifecycleDocument] != nil && w.world.DrawBool(0.8) {
			keys[index] = catalog.MakeObjectKey(id, fmt.Sprint(expiringPrefix, w.world.Random.IntN(batchKeyCount)))
		}
	}
	return keys
}

// putMany writes versions that fall due together.
func (w *workload) putMany(g *gateway, key catalog.Key) {
	keys := w.drawBatchKeys(g, key.Bucket())
	sched.ForEach(g, len(keys), 2, func(index int) { w.putObject(g, keys[index]) })
}

func (w *workload) deleteMany(g *gateway, key catalog.Key) {
	keys := w.drawBatchKeys(g, key.Bucket())
	operations, deletions := make([]*operation, len(keys)), make([]object.Deletion, len(keys))
	for index, key := range keys {
		o := &operation{kind: kindDelete, key: key, versionID: sim.DrawElement(w.world, "", w.drawVersion(key, 0.7).id)}
		if o.versionID != "" {
			o.kind = kindDeleteVersion
		}
		operations[index], deletions[index].Input = o, object.DeleteInput{Target: g.beginOperation(o), VersionID: o.versionID}
	}
	// A key needs more than machine.KeptVersionCount deletions by ID for one command with several effects, which the model lacks.
	counts := map[catalog.Key]int{}
	for index, o := range operations {
		if o.versionID != "" {
			counts[o.key]++
		}
		if counts[o.key] > 2 {
			o.kind, o.versionID, deletions[index].Input.VersionID = kindDelete, "", ""
		}
	}
	g.objects.DeleteMany(deletions)
	for index, o := range operations {
		if deletion := deletions[index]; deletion.Err == nil && o.versionID == "" && deletion.Output.VersionID != o.added.id {
			g.reportViolation("wrong reply with version_id=%s: %v", deletion.Output.VersionID, o)
		}
		g.finishOperation(o, deletions[index].Err)
	}
}

// togglePause lets removals accumulate, and interrupts the batches in progress.
func (w *workload) togglePause() {
	administer := func(change controlapi.AdminChange) {
		if _, err := w.admin.controller.Administer(change); err == nil && change.PauseRemovals {
			w.Counts["operation.pause_removals"]++
		}
	}
	for !w.IsStopped() {
		administer(controlapi.AdminChange{PauseRemovals: true})
		w.admin.Sleep(w.world.DrawDuration(4 * w.TimeScale))
		administer(controlapi.AdminChange{ResumeRemovals: true})
		w.admin.Sleep(w.world.DrawDuration(12 * w.TimeScale))
	}
	// The simulated leader has no tickets, so a delayed pause can follow its resumption.
	for range 60 {
		if w.getMap().AreRemovalsPaused {
			administer(controlapi.AdminChange{ResumeRemovals: true})
		}
		w.admin.Sleep(time.Second)
	}
}

// interruptBatches crashes or pauses the coordinator of some batches, during one of their rounds.
func (w *workload) interruptBatches() {
	faults := newFaultSet(w)
	w.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.update_batch" || !w.world.DrawBool(map[rpc.Role]float64{rpc.RoleNode: 0.4, rpc.RoleGateway: 0.05}[from.Role]) {
			return 0, false
		}
		w.world.Schedule(w.world.DrawDuration(8*time.Millisecond), func() {
			switch h := w.hosts[to.ID-1]; {
			case w.IsStopped() || h.isDestroyed:
			case w.world.DrawBool(0.5) && w.PauseProcess(h.node.Process):
				w.Counts["fault.pause_during_batch"]++
			case faults.crashNode(h):
				w.Counts["fault.crash_during_batch"]++
			}
		})
		return 0, false
	}
}
