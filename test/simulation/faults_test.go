package simulation

import (
	"slices"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// faultSet holds the faults of a random run.
type faultSet struct {
	*workload
	images map[*host]*memstore.Snapshot
}

func (w *workload) injectFaults(count int) {
	faults := newFaultSet(w).listFaults()
	if w.history.keyring != nil {
		faults = append(faults, sim.Fault{Name: "rotate_master_key", Weight: 6, Inject: w.controllers.rotateMasterKey})
	}
	w.InjectFaults(count, faults)
}

func newFaultSet(w *workload) *faultSet {
	return &faultSet{workload: w, images: map[*host]*memstore.Snapshot{}}
}

func (f *faultSet) listFaults() []sim.Fault {
	w := f.workload
	onHost := func(inject func(*host) bool) func() bool {
		return func() bool {
			h := sim.DrawElement(w.world, w.hosts...)
			if peer := w.GetFocusPeer(); peer.Role&(rpc.RoleNode|rpc.RoleDaemon) != 0 && w.world.DrawBool(0.6) {
				h = w.hosts[peer.ID-1]
			}
			w.Tracef("select node=%d", h.id)
			if other := sim.DrawElement(w.world, w.hosts...); f.images[other] == nil {
				f.images[other] = other.store.Snapshot()
			}
			return !h.isDestroyed && inject(h)
		}
	}
	return []sim.Fault{
		{Name: "crash_node", Weight: 6, Inject: onHost(f.crashNode)},
		{Name: "stop_node", Weight: 4, Inject: onHost(func(h *host) bool { h.stopNode(); return f.crashNode(h) })},
		{Name: "crash_daemon", Weight: 2, Inject: onHost(f.crashDaemon)},
		{Name: "crash_gateway", Weight: 2, Inject: f.crashGateway},
		{Name: "cut_power", Weight: 1, Inject: f.cutPower},
		{Name: "pause_node", Weight: 4, Inject: onHost(func(h *host) bool { return w.PauseProcess(h.node.Process) })},
		{Name: "pause_daemon", Weight: 2, Inject: onHost(func(h *host) bool { return w.PauseProcess(h.daemon.Process) })},
		{Name: "pause_gateway", Weight: 2, Inject: func() bool { return w.PauseProcess(sim.DrawElement(w.world, w.gateways...).Process) }},
		{
			Name: "pause_controller", Weight: 1, Inject: func() bool {
				return w.controllers.leader != nil && w.PauseProcess(w.controllers.leader.process)
			},
		},
		{Name: "pause_for_days", Weight: 1, Inject: onHost(f.pauseForDays)},
		{Name: "depose_controller", Weight: 2, Inject: w.controllers.deposeLeader},
		{Name: "cut_links", Weight: 4, Inject: onHost(func(h *host) bool { return w.CutLinks(rpc.NodePeer(h.id)) })},
		{Name: "split_network", Weight: 1, Inject: w.SplitNetwork},
		{Name: "disrupt_method", Weight: 6, Inject: w.DisruptMethod},
		{Name: "empty_disk", Weight: 3, Inject: onHost(func(h *host) bool { return f.loseDisk(h, nil) })},
		{Name: "old_disk", Weight: 6, Inject: onHost(f.restoreOldDisk)},
		{Name: "full_disk", Weight: 2, Inject: onHost(f.fillDisk)},
		{Name: "offline_disk", Weight: 2, Inject: onHost(f.failDisk)},
		{Name: "destroy_host", Weight: 1, Inject: onHost(f.destroyHost)},
		{Name: "corrupt_copy", Weight: 3, Inject: f.corruptCopy},
		{Name: "jump_clock", Weight: 1, Inject: onHost(f.jumpClock)},
		{Name: "jump_controller_clock", Weight: 1, Inject: f.jumpControllerClock},
		{Name: "reweight_device", Weight: 4, Inject: onHost(f.reweightDevice)},
		{Name: "remove_node", Weight: 2, Inject: onHost(f.removeNode)},
		{Name: "add_node", Weight: 1, Inject: f.addNode},
		{Name: "abort_moves", Weight: 6, Inject: f.abortMoves},
	}
}

func (f *faultSet) crashNode(h *host) bool {
	h.killNode()
	if f.world.DrawBool(0.7) {
		f.network.ResetConnections(rpc.NodePeer(h.id))
	}
	f.ScheduleUndo(h.startNode)
	return true
}

func (f *faultSet) crashDaemon(h *host) bool {
	h.daemon.Kill()
	f.ScheduleUndo(h.startDaemon)
	return true
}

func (f *faultSet) crashGateway() bool {
	index := f.world.Random.IntN(len(f.gateways))
	f.gateways[index].Kill()
	f.gateways[index] = f.startGateway(f.startWorkers)
	return true
}

func (f *faultSet) cutPower() bool {
	f.controllers.deposeLeader()
	var together []*host
	for _, h := range f.hosts {
		h.cutPower()
		if f.world.DrawBool(0.3) {
			f.ScheduleUndo(h.restorePower)
		} else {
			together = append(together, h)
		}
	}
	f.ScheduleUndo(func() {
		for _, h := range together {
			h.restorePower()
		}
	})
	return true
}

func (f *faultSet) drawProcess(h *host) *sim.Process {
	return sim.DrawElement(f.world, h.node, h.daemon, sim.DrawElement(f.world, f.gateways...).follower).Process
}

// pauseForDays lets the other processes run, after every retention has passed, before one process resumes.
func (f *faultSet) pauseForDays(h *host) bool {
	process := f.drawProcess(h)
	process.Pause()
	f.skipTime(72 * time.Hour)
	f.ScheduleUndo(process.Resume)
	return true
}

func (f *faultSet) jumpClock(h *host) bool {
	f.drawProcess(h).ShiftClock(f.world.DrawDuration(sim.DrawElement(f.world, 5*time.Second, 48*time.Hour)))
	return true
}

func (f *faultSet) jumpControllerClock() bool {
	limit := sim.DrawElement(f.world, 5*time.Second, 48*time.Hour)
	f.controllers.wallClockError = f.world.DrawDuration(2*limit) - limit
	f.Tracef("controller wall_clock_error=%v", f.controllers.wallClockError)
	f.ScheduleUndo(func() { f.controllers.wallClockError = 0 })
	return true
}

// isListed ignores a cold ring that added nodes have created in a hot run, because it has no spare node.
func (c *cluster) isListed(device ring.DeviceID) bool {
	for placement := range c.getMap().AllPlacements() {
		if placement.Partition.Policy() <= c.options.getWidestPolicy() && slices.Contains(placement.Devices(), device) {
			return true
		}
	}
	return false
}

// toleratesDiskLoss reports whether, with h, at most two devices have lost records and every blob stays
// within its tolerance. Listings are hot, so the limit is two with either policy.
func (c *cluster) toleratesDiskLoss(h *host) bool {
	lost := makeDeviceSet(h.device)
	for _, other := range c.hosts {
		isSettled := other.isActive() || other.isDestroyed && !c.isListed(other.device) && !c.getMap().FindDevice(other.device).IsAssignable()
		other.hasLostData = other.hasLostData && !isSettled || !other.isDestroyed && c.getMap().FindDevice(other.device).IsDeclaredLost
		if other.hasLostData {
			lost |= makeDeviceSet(other.device)
		}
	}
	return lost.countDevices() <= ring.Hot.FaultTolerance() &&
		!slices.ContainsFunc(c.disks.blobList, func(b *storedBlob) bool { return !c.disks.toleratesLoss(b, makeDeviceSet(h.device)) })
}

// loseDisk crashes the node first, because the crash may make more copies durable.
func (f *faultSet) loseDisk(h *host, image *memstore.Snapshot) bool {
	isTolerated := f.toleratesDiskLoss(h) && f.crashNode(h) && f.toleratesDiskLoss(h)
	if isTolerated {
		h.replaceDisk(image)
		delete(f.images, h)
	}
	return isTolerated
}

// restoreOldDisk uses only an image that is below the position that the controllers have recorded.
func (f *faultSet) restoreOldDisk(h *host) bool {
	image := f.images[h]
	if image == nil || h.services == nil {
		return false
	}
	next := controlapi.DevicePosition{Device: h.device, Position: readPosition(memstore.Open(nil, image, memstore.Options{}))}
	next.Position.Sequence++
	return !f.controllers.state.IsNewPosition(next) && f.loseDisk(h, image)
}

func (f *faultSet) fillDisk(h *host) bool {
	store := h.store
	store.SetFull(true)
	f.ScheduleUndo(func() { store.SetFull(false) })
	return true
}

// failDisk takes the device offline until its node restarts.
func (f *faultSet) failDisk(h *host) bool {
	if h.services == nil {
		return false
	}
	h.recordServiceEnd()
	h.store.SetOffline(true)
	f.ScheduleUndo(func() {
		h.killNode()
		f.network.ResetConnections(rpc.NodePeer(h.id))
		h.startNode()
	})
	return true
}

// hasSpareNode reports whether the rings have enough nodes without h.
func (f *faultSet) hasSpareNode(h *host) bool {
	count := 0
	for _, other := range f.hosts {
		if other != h && !other.isDestroyed && !f.getMap().FindDevice(other.device).IsRemoved {
			count++
		}
	}
	return count >= f.options.getWidestPolicy().MinListLength()
}

func (f *faultSet) destroyHost(h *host) bool {
	h.isDestroyed = f.hasSpareNode(h) && h.services != nil && f.loseDisk(h, nil)
	if h.isDestroyed {
		h.cutPower()
	}
	return h.isDestroyed
}

func (f *faultSet) corruptCopy() bool {
	referenced := slices.DeleteFunc(slices.Clone(f.disks.blobList), func(b *storedBlob) bool { return !b.isReferenced })
	if len(referenced) == 0 {
		return false
	}
	b := sim.DrawElement(f.world, referenced...)
	fragments := sim.DrawElement(f.world, b.extents...).fragments
	fragment := &fragments[f.world.Random.IntN(len(fragments))]
	if fragment.live == 0 {
		return false
	}
	device := sim.DrawElement(f.world, fragment.live.listDevices()...)
	if !f.disks.toleratesLoss(b, makeDeviceSet(device)) {
		return false
	}
	f.Tracef("corrupt device=%d %v", device, b)
	return f.devices[device-1].corruptCopy(fragment)
}

func (f *faultSet) changeMembership(change controlapi.MembershipChange) bool {
	return f.controllers.leader != nil && f.applyChange(controlapi.AdminChange{ChangeMembership: &change})
}

func (h *host) makeSelector() controlapi.DeviceSelector {
	return controlapi.DeviceSelector{Node: h.getMap().FindNode(h.id).Name}
}

func (f *faultSet) reweightDevice(h *host) bool {
	return f.changeMembership(controlapi.MembershipChange{
		Reweight: []controlapi.DeviceWeight{{Selector: h.makeSelector(), Weight: sim.DrawElement[uint32](f.world, 1, 4, 16)}},
	})
}

func (f *faultSet) removeNode(h *host) bool {
	return f.hasSpareNode(h) && f.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{h.makeSelector()}})
}

func (f *faultSet) addNode() bool {
	return len(f.devices)+1 < maxDeviceCount &&
		f.changeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(len(f.hosts) + 1)}})
}

func (f *faultSet) abortMoves() bool {
	if f.controllers.leader == nil || f.getMap().Rings[f.options.policy].JointCount() == 0 {
		return false
	}
	f.ScheduleUndo(func() { f.applyChange(controlapi.AdminChange{ResumeMoves: true}) })
	return f.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
}
