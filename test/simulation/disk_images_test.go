package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

const (
	defaultImageSeedCount = 48
	imageRoundCount       = 3
	// declarationInterval is the time between two inspections by an operator whose cluster does not recover.
	declarationInterval = 10 * time.Second
)

func TestDiskImages(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, defaultImageSeedCount, runDiskImages, "policy.hot", "policy.cold",
		"image.recognized", "image.unrecognized", "recovery.awaited_device", "loss.declared", "loss.declared_while_running")
}

func runDiskImages(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	c.Tracef("options=%+v", c.options)
	f := newFaultSet(startWorkload(c, false))
	for round := 0; round < imageRoundCount && c.violation == nil; round++ {
		c.StartMessageFaults()
		f.revertDisks()
		c.Heal()
		c.runUntil(progressTimeout, c.checkNodesAreActive)
	}
	f.checkRecovery()
	return c.collectResult()
}

// revertDisks reverts up to two voters of one partition to images of any age, while up to two are absent, and the
// others may crash or lose power. An operator may declare the absent ones lost before they return.
func (f *faultSet) revertDisks() {
	var hosts []*host
	for _, device := range f.getMap().Rings[f.options.policy].Placement(0).Voters() {
		hosts = append(hosts, f.devices[device-1].owner)
	}
	f.world.Random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if f.world.DrawBool(0.3) {
		f.reweightDevice(sim.DrawElement(f.world, hosts...))
	}
	f.world.RunFor(f.world.DrawDuration(2 * f.TimeScale))
	absentCount := sim.DrawElement(f.world, 0, 1, 2, 2)
	absent, present := hosts[:absentCount], hosts[absentCount:]
	images := make([]*memstore.Snapshot, sim.DrawElement(f.world, 0, 1, 1, 2, 2))
	for index := range images {
		images[index] = present[index].store.Snapshot()
	}
	f.world.RunFor(f.world.DrawDuration(sim.DrawElement(f.world, 100*time.Millisecond, 500*time.Millisecond, 3*time.Second)))

	for _, h := range absent {
		sim.DrawElement(f.world, h.node.Pause, h.killNode, h.cutPower)()
	}
	for index, h := range present {
		if index >= len(images) && f.world.DrawBool(0.3) {
			continue
		}
		sim.DrawElement(f.world, h.killNode, h.cutPower)()
		f.network.ResetConnections(rpc.NodePeer(h.id))
	}
	lostIncarnationSum, revertedCount := f.getMap().SumLostIncarnations(), 0
	for index, image := range images {
		if f.toleratesDiskLoss(present[index]) {
			present[index].replaceDisk(image)
			revertedCount++
		}
	}
	for _, h := range present {
		h.restorePower()
	}
	f.world.RunFor(5*time.Second + f.world.DrawDuration(4*f.TimeScale))
	if f.getMap().SumLostIncarnations() == lostIncarnationSum {
		f.Counts["image.unrecognized"] += revertedCount
	} else {
		f.Counts["image.recognized"]++
	}
	f.declareAwaitedLosses(func(d *disk) bool { return f.world.DrawBool(0.7) && f.toleratesDiskLoss(d.owner) })
	f.world.RunFor(2*time.Second + f.world.DrawDuration(2*f.TimeScale))
	for _, h := range absent {
		h.node.Resume()
		h.restorePower()
	}
}

// declareAwaitedLosses starts `ringstore device declare-lost` for each selected device that a partition awaits.
func (c *cluster) declareAwaitedLosses(isSelected func(*disk) bool) {
	c.admin.Go(func() {
		m := c.admin.Current()
		for placement := range m.AllPlacements() {
			for _, device := range register.InspectQuorum(c.admin.getEnvironment(), m, placement).AwaitedDevices {
				c.Counts["recovery.awaited_device"]++
				if !c.mayAwaitDevices {
					c.reportViolation("partition=%v awaits device=%d without any power loss or disk image", placement.Partition, device)
				}
				declaration := &controlapi.LossDeclaration{Devices: ring.List{device}, LostIncarnationSum: c.getMap().SumLostIncarnations()}
				d := c.devices[device-1]
				isDeclared := isSelected(d) && c.applyChange(controlapi.AdminChange{DeclareLost: declaration})
				if isDeclared {
					d.hasLostData = true
					c.Counts["loss.declared"]++
				}
			}
		}
	})
}

// declareDestroyedHosts makes an operator declare their devices lost if other nodes do not recover, until no list has them.
func (c *cluster) declareDestroyedHosts() {
	isDestroyed := func(d *disk) bool { return d.owner.isDestroyed }
	c.world.Schedule(declarationInterval, func() {
		if !slices.ContainsFunc(c.devices, func(d *disk) bool { return isDestroyed(d) && isOnAnyList(c.getMap(), d.device) }) {
			return
		}
		if c.checkNodesAreActive() != nil {
			c.declareAwaitedLosses(isDestroyed)
		}
		c.declareDestroyedHosts()
	})
}

func isOnAnyList(m *catalog.Map, device ring.DeviceID) bool {
	return slices.ContainsFunc(slices.Collect(m.AllPlacements()), func(p ring.Placement) bool { return slices.Contains(p.Devices(), device) })
}

// restartIfDeclaredLost stands for the restart of a device whose running node learns of the declaration.
func (h *host) restartIfDeclaredLost(f *follower) {
	if !slices.ContainsFunc(h.diskSet.ListDisks(), func(d register.Disk) bool {
		entry := f.current.FindDevice(d.ID)
		return entry != nil && entry.IsDeclaredLost
	}) {
		return
	}
	h.world.Schedule(0, func() {
		if !f.IsKilled() {
			h.Counts["loss.declared_while_running"]++
			h.killNode()
			h.startNode()
		}
	})
}
