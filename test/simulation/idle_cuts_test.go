package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const idleCutSeedCount = 48

// Under the workload of TestSimulation, a later write soon supersedes whatever a coordinator has left behind. Here no client
// writes while a coordinator is cut off, and an operator withdraws the removals, restores the trash and reads every key.
func TestSimulationWithCutsOfIdlePartitions(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, idleCutSeedCount, runIdleCut, "cut.during_purge", "cut.during_expiry", "cut.two_nodes", "cut.voter_down")
}

func runIdleCut(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.partitionCount, options.maxClockError = 8, 0
	options.settings = append(options.settings, "node-out-after=1h", "trash-retention=1h")
	o := &operator{faultSet: &faultSet{workload: &workload{cluster: newCluster(world, options)}}}
	o.client, o.observer = o.startGateway(func(*gateway) {}), startObserver(o.cluster)
	keys := o.writeVersions()
	expected := o.listAllVersions(keys)
	// A checkpoint covers the writes, so the other primaries have no reason to take over.
	world.RunFor(10 * time.Second)
	isolated, withdrawRemovals := o.cutDuringRemoval(keys[0].Bucket())
	if isolated == nil {
		return o.collectResult()
	}
	connected := slices.DeleteFunc(o.drawHosts(), func(h *host) bool { return slices.Contains(isolated, h) })
	world.RunFor(world.DrawDuration(5 * time.Second))
	if world.DrawBool(0.5) {
		o.requireChange(controlapi.AdminChange{PauseRemovals: true})
	}
	withdrawRemovals()
	for _, key := range keys {
		client := removal.Client{Environment: o.admin.getEnvironment(), Node: connected[0].id}
		var err error
		if !o.admin.Run(progressTimeout, func() { _, err = client.Restore(key, false) }) || err != nil {
			o.reportViolation("the restore of key=%v has not succeeded: error=%v", key, err)
		}
	}
	requireVersions := func(phase string) {
		if actual := o.listAllVersions(keys); !slices.Equal(actual, expected) {
			o.reportViolation("%s: versions=%v, expected %v", phase, actual, expected)
		}
	}
	requireVersions("after the restore")
	world.RunFor(10*time.Second + world.DrawDuration(30*time.Second))
	if world.DrawBool(0.5) {
		o.Counts["cut.voter_down"]++
		connected[0].cutPower()
	}
	o.network.Intercept = nil
	o.network.Heal()
	world.RunFor(15 * time.Second)
	requireVersions("after the cut")
	o.history.checkLinearizability()
	return o.collectResult()
}

// cutDuringRemoval starts a purge or an expiry of bucket, and cuts off the sender of one of its first Accepts, and sometimes the
// receiver with it. isolated is nil if there were too few.
func (o *operator) cutDuringRemoval(bucket catalog.BucketID) (isolated []*host, withdrawRemovals func()) {
	isIsolated := func(peer rpc.Peer) bool {
		return peer.Role&(rpc.RoleNode|rpc.RoleDaemon) != 0 && slices.Contains(isolated, o.hosts[peer.ID-1])
	}
	skippedCount := o.world.Random.IntN(2 * o.options.policy.QuorumSize())
	o.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if isolated == nil && method.Name == "register.accept" {
			if skippedCount == 0 {
				isolated = []*host{o.hosts[from.ID-1], o.hosts[to.ID-1]}[:1+o.world.Random.IntN(2)]
			}
			skippedCount--
		}
		if isIsolated(from) != isIsolated(to) {
			o.network.SetLinkCut(from, to, true)
			o.network.SetLinkCut(to, from, true)
		}
		return 0, false
	}
	counter, selector := "cut.during_purge", &controlapi.PurgeSelector{Bucket: bucket}
	if o.world.DrawBool(0.5) {
		o.requireChange(controlapi.AdminChange{OrderPurge: selector})
		withdrawRemovals = func() { o.requireChange(controlapi.AdminChange{CancelPurge: selector}) }
	} else {
		rules := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "mistake", IsEnabled: true, ExpirationDays: 1, NoncurrentDays: 1}}}
		o.configureBucket(bucket, object.LifecycleDocument, testutil.MustSucceed(object.EncodeLifecycle(rules)))
		counter, withdrawRemovals = "cut.during_expiry", func() { o.configureBucket(bucket, object.LifecycleDocument, nil) }
	}
	o.client.runTask(func() { waitUntil(o.client, 30*time.Second, func() bool { return isolated != nil }) })
	if isolated != nil {
		o.Counts[counter]++
		o.Counts["cut.two_nodes"] += len(isolated) - 1
	}
	return isolated, withdrawRemovals
}
