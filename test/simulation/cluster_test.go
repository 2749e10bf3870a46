package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const tenantID catalog.TenantID = 1

type clusterOptions struct {
	// policy is that of all buckets. Listings are always in hot partitions.
	policy         ring.Policy
	spareNodeCount int
	partitionCount int
	splitThreshold int
	settings       []string
	timeScale      time.Duration
	maxClockError  time.Duration
	removalDelay   time.Duration
	plainCopyBytes int
	// secondDiskCount is the number of initial nodes with two devices.
	secondDiskCount int
	// zones, unless it is nil, holds the zone of each initial node.
	zones []string
	// hasColdClasses gives the versions of hot buckets cold storage classes.
	hasColdClasses bool
	// recordsEvidence runs the node.EvidenceRecorder, which only a restore without the nodes' catalogs needs.
	recordsEvidence bool
	// monitorsLoad runs the loadsignal.Monitor of each process, without which no node sheds work.
	monitorsLoad bool
	// measureUsage, unless it is nil, gives the budgets the load of the processors. They are otherwise idle.
	measureUsage func(time.Duration) cpuload.Usage
	// hasOperator means that a drained disk stays until an operator discards it.
	hasOperator bool
	// clusterVersion defaults to rpc.SupportedClusterVersion.
	clusterVersion rpc.ClusterVersion
	// maxPendingEventCount, unless it is 0, is stream.Feeder.MaxPendingCount.
	maxPendingEventCount int
	tables               versiontable.Options
	// verifiesTables compares the version tables with their stores at each heartbeat, before each crash and at the end.
	verifiesTables bool
}

// getStreamingThreshold keeps a streamed hot blob too large to be inline, as in production.
func (o *clusterOptions) getStreamingThreshold() int {
	if o.policy == ring.Hot {
		return blob.MaxInlineSize + 64
	}
	return 2048
}

// cluster holds all processes and checkers of one run. Node i serves only device i, unless nodes have a second disk.
type cluster struct {
	// importSource is nil unless the run imports a bucket.
	importSource *importSource
	// sites is nil unless the run replicates a bucket.
	sites *sitePair

	*sim.Injector
	options     clusterOptions
	world       *sim.World
	network     *sim.Network
	controllers *controllers
	hosts       []*host
	// devices holds the disk of device i at index i-1.
	devices []*disk
	admin   *follower
	disks   *diskOracle
	history *history
	// monitoredProcesses holds those that run a loadsignal.Monitor, also after their end.
	monitoredProcesses []*follower
	// receivers holds one for each target.
	receivers []*receiver
	// violation is the first failed check.
	violation    error
	gatewayCount uint32
	// mayAwaitDevices means that a host has lost its memory or a disk has been reverted. No other fault may need an operator.
	mayAwaitDevices bool
}

// waitUntil blocks a task until isDone holds, and reports false after timeout.
func waitUntil(runtime sched.Runtime, timeout time.Duration, isDone func() bool) bool {
	for deadline, delay := runtime.Now().Add(timeout), time.Millisecond; !isDone(); delay = min(2*delay, 100*time.Millisecond) {
		if runtime.Now().After(deadline) {
			return false
		}
		runtime.Sleep(delay)
	}
	return true
}

// newCluster returns once all nodes serve.
func newCluster(world *sim.World, options clusterOptions) *cluster {
	c := &cluster{options: options, world: world, network: sim.NewNetwork(world)}
	c.network.IsIdempotent = register.IsIdempotent
	c.Injector = sim.NewInjector(c.network, options.timeScale, simtest.GetTraceWriter())
	c.controllers = &controllers{cluster: c, state: state.New(), revisions: []*catalog.Map{catalog.NewMap()}}
	c.disks, c.history = newDiskOracle(c), newHistory(c)
	nodeCount := options.getWidestPolicy().MinListLength() + options.spareNodeCount
	spec := statetest.MakeClusterSpec(nodeCount, options.partitionCount, options.settings...)
	for index, zone := range options.zones {
		spec.Nodes[index].Zone = zone
	}
	for index := range spec.Nodes[:options.secondDiskCount] {
		spec.Nodes[index].Devices = append(spec.Nodes[index].Devices, controlapi.DeviceSpec{Name: "second", Weight: 1})
	}
	testutil.MustSucceed(c.controllers.applyCommand(state.Command{
		Initialize:      &state.Initialization{Spec: spec, ClusterID: "simulation", HashSecret: [2]uint64{world.Random.Uint64(), 1}},
		ActivateVersion: uint8(cmp.Or(options.clusterVersion, rpc.SupportedClusterVersion)),
	}))
	c.applyChange(controlapi.AdminChange{
		CreateTenant: &controlapi.TenantCreation{Name: "test", AccessKey: catalog.AccessKey{ID: "test", Secret: "test-secret"}},
	})
	c.controllers.startLeader(1)
	c.admin = c.startFollower(rpc.Peer{Role: rpc.RoleAdmin, ID: 1}, func(*follower) {})
	c.runUntil(time.Minute, c.checkNodesAreActive)
	return c
}

func (c *cluster) getMap() *catalog.Map { return c.controllers.state.Map() }

func (c *cluster) getClusterTime() int64 { return c.controllers.state.ClusterTime() }

// applyChange commits change without a request, and reports whether it was accepted.
func (c *cluster) applyChange(change controlapi.AdminChange) bool {
	_, err := c.controllers.applyCommand(state.Command{Administer: &change})
	return err == nil
}

func (c *cluster) createBucket(name string, configurations map[string][]byte) catalog.BucketID {
	creation := &controlapi.BucketCreation{Tenant: tenantID, Name: name, Policy: c.options.policy, Configurations: configurations}
	return testutil.MustSucceed(c.controllers.applyCommand(state.Command{ChangeBucket: &controlapi.BucketChange{Create: creation}})).Bucket
}

func (c *cluster) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("%w (at %.6f s)", fmt.Errorf(format, arguments...), c.world.Now().Sub(sim.StartTime).Seconds())
		c.Tracef("VIOLATION %v", c.violation)
	}
}

// runUntil runs the World until check passes. It reports a violation after timeout, and does nothing after one.
func (c *cluster) runUntil(timeout time.Duration, check func() error) {
	for deadline, step := c.world.Now().Add(timeout), 10*time.Millisecond; c.violation == nil; step = min(2*step, 500*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if c.world.Now().After(deadline) {
			c.reportViolation("after timeout=%v: %w", timeout, err)
		}
		c.world.RunFor(step)
	}
}

// skipTime pauses all processes for duration, which cluster time counts as elapsed.
func (c *cluster) skipTime(duration time.Duration) {
	c.Tracef("skip duration=%v", duration)
	c.world.SkipTime(duration)
	// A step would count towards no retention, so this is the tick of a leader that ran all the time.
	clusterTime := min(c.controllers.state.ClusterTime()+duration.Milliseconds(), c.controllers.getReferenceTime())
	// A tick cannot fail.
	_, _ = c.controllers.applyCommand(state.Command{Tick: &state.Tick{ClusterTime: clusterTime}})
}

// observeDelta runs at the commit of each catalog revision.
func (c *cluster) observeDelta(previous *catalog.Map, delta *catalog.Delta) {
	m := c.getMap()
	for _, node := range delta.Nodes {
		c.Tracef("revision=%d node=%d is_down=%v", m.Revision, node.ID, node.IsDown)
	}
	for _, device := range delta.Devices {
		c.Tracef("revision=%d device=%+v", m.Revision, device)
		if int(device.ID) > len(c.devices) {
			c.addDisk(device)
		}
		if h := c.hosts[device.Node-1]; device.IsRemoved && device.IsDrained && !h.isDestroyed && !c.options.hasOperator {
			c.Counts["ring.drain"]++
			h.discardHost()
		}
	}
	for _, h := range c.hosts {
		if h.node == nil {
			h.restorePower()
		}
	}
	for _, bucket := range delta.Buckets {
		c.Tracef("revision=%d bucket_id=%d state=%v", m.Revision, bucket.ID, bucket.State)
		if bucket.IsFinished() {
			c.Counts["bucket."+bucket.State.String()]++
		}
		c.history.observeBucket(bucket)
	}
	for placement := range m.AllPlacements() {
		if before, _ := previous.FindPlacement(placement.Partition); before.Epoch != placement.Epoch {
			c.Tracef("revision=%d placement=%+v", m.Revision, placement)
			c.disks.observePlacement(before, placement)
			for _, id := range placement.Devices() {
				if device := m.FindDevice(id); device.IsDrained || before.Current == nil && !device.IsAssignable() {
					c.reportViolation("placement=%+v lists device=%+v", placement, device)
				}
			}
			if before.IsJoint() && slices.Equal(before.Next, placement.Current) {
				c.Counts["ring.move"]++
			} else if before.IsJoint() {
				c.Counts["ring.abort"]++
			}
		}
	}
}

// clients holds the client side of every layer in one process.
type clients struct {
	*follower
	blobs    *blob.Client
	records  *register.Client
	objects  *object.Service
	listings *listing.Client
}

func (c *cluster) newClients(f *follower) clients {
	environment := f.getEnvironment()
	blobs := blob.NewClient(environment)
	records := register.NewClient(environment, blobs)
	objects := object.NewService(environment, observedRecords{records, c.history, environment.Runtime}, blobs)
	objects.LowerSizeLimits(1, int64(c.options.getStreamingThreshold()))
	return clients{f, blobs, records, objects, listing.NewClient(environment, records, objects)}
}
