package simulation

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// minImageAge is the age from which the fault model requires that an old disk is recognized.
const minImageAge = 5 * time.Second

func (h *host) getName() string { return h.getMap().FindNode(h.id).Name }

func (o *operator) editMembers(change controlapi.MembershipChange) bool {
	return o.administer(controlapi.AdminChange{ChangeMembership: &change})
}

// stopNode has the effect of SIGTERM.
func (o *operator) stopNode(h *host) {
	if services := h.services; services != nil {
		h.node.Run(time.Second, services.Records.Resign)
	}
	h.stopNode()
	o.network.ResetConnections(rpc.NodePeer(h.id))
}

func (o *operator) destroyDisk(d *disk, image *memstore.Snapshot) {
	d.replaceDisk(image)
	o.observer.recordChange()
}

// replaceDisks loses disks of one or two nodes at once, which a safe status promises to survive.
func (o *operator) replaceDisks() bool {
	for _, h := range o.drawHosts()[:sim.DrawElement(o.world, 1, 1, ring.Hot.FaultTolerance())] {
		for _, d := range sim.DrawElement(o.world, h.attached, h.attached[:1], h.attached[len(h.attached)-1:]) {
			o.destroyDisk(d, nil)
		}
		o.network.ResetConnections(rpc.NodePeer(h.id))
		o.ScheduleUndo(h.startNode)
	}
	return true
}

func (o *operator) addSecondDisk() bool {
	h, name := o.drawHosts()[0], fmt.Sprint("added-", len(o.devices)+1)
	addition := controlapi.DeviceWeight{Selector: controlapi.DeviceSelector{Node: h.getName(), Device: name}, Weight: 1}
	if len(o.devices)+1 >= maxDeviceCount || !o.editMembers(controlapi.MembershipChange{AddDevices: []controlapi.DeviceWeight{addition}}) {
		return false
	}
	if d := h.attached[len(h.attached)-1]; o.world.DrawBool(0.5) && h.services != nil && !slices.Contains(h.opened, d) {
		d.startDevice(h.node)
	} else {
		o.stopNode(h)
		h.startNode()
	}
	o.waitForProgress("")
	return true
}

// retireDisk removes one of several devices of a node.
func (o *operator) retireDisk() bool {
	hosts := slices.DeleteFunc(o.drawHosts(), func(h *host) bool { return len(h.attached) < 2 })
	if len(hosts) == 0 {
		return false
	}
	h := hosts[0]
	d := sim.DrawElement(o.world, h.attached...)
	selector := controlapi.DeviceSelector{Node: h.getName(), Device: o.getMap().FindDevice(d.device).Name}
	if !o.editMembers(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{selector}}) {
		return false
	}
	for o.violation == nil && !isSafeToDetach(o.waitForProgress(h.getName())) {
		o.healFaults()
	}
	o.Counts["verdict.safe_to_detach"]++
	h.killNode()
	h.attached = slices.DeleteFunc(slices.Clone(h.attached), func(other *disk) bool { return other == d })
	h.disk, d.isDetached = h.attached[0], true
	o.disks.removeDevice(d.device, false)
	h.startNode()
	return true
}

// hasRoomForNode keeps a hot run below the size at which the controllers create a cold ring.
func (o *operator) hasRoomForNode() bool {
	return len(o.devices)+1 < maxDeviceCount && (o.options.policy == ring.Cold || len(o.drawHosts())+1 < ring.Cold.MinListLength())
}

func (o *operator) joinNode() bool { return o.joinNamedNode(fmt.Sprint("node-", len(o.hosts)+1)) }

func (o *operator) joinNamedNode(name string) bool {
	spec := statetest.MakeNodeSpec(len(o.hosts) + 1)
	spec.Name = name
	if !o.hasRoomForNode() || !o.editMembers(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{spec}}) {
		return false
	}
	o.waitForProgress("")
	return true
}

func (o *operator) orderRemoval(h *host) bool {
	return o.editMembers(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{h.makeSelector()}})
}

// retireNode sometimes cancels the removal instead of finishing it.
func (o *operator) retireNode() bool {
	h := o.drawHosts()[0]
	if !o.orderRemoval(h) {
		return false
	}
	isCancelable := !slices.ContainsFunc(o.devices, func(d *disk) bool { return d.owner == h && d.isDetached })
	if isCancelable && o.world.DrawBool(0.2) {
		o.runLoad(o.world.DrawDuration(4 * o.TimeScale))
		return o.setWeight(h)
	}
	o.switchOffWhenSafe(h)
	return true
}

func (o *operator) switchOffWhenSafe(h *host) {
	for o.violation == nil && !o.waitForProgress(h.getName()).IsSafeToSwitchOff {
		o.healFaults()
	}
	o.Counts["verdict.safe_to_switch_off"]++
	h.discardHost()
}

// reuseNodeName replaces a node by one with the same name. The observer asks about that name from then on.
func (o *operator) reuseNodeName() bool {
	h := o.drawHosts()[0]
	if !o.orderRemoval(h) {
		return false
	}
	o.switchOffWhenSafe(h)
	o.joinNamedNode(h.getName())
	return true
}

func (o *operator) removeDeadNode() bool {
	h := o.drawHosts()[0]
	if !o.hasSpareNode(h) {
		return false
	}
	for _, d := range h.attached {
		o.destroyDisk(d, nil)
	}
	h.isDestroyed = true
	h.cutPower()
	o.declareDestroyedHosts()
	o.runLoad(o.world.DrawDuration(4 * o.TimeScale))
	if !o.orderRemoval(h) {
		o.reportViolation("the controllers refused to remove node=%d", h.id)
	}
	o.waitForProgress(h.getName())
	return true
}

func (o *operator) reweightNode() bool { return o.setWeight(o.drawHosts()[0]) }

// setWeight does not wait for the moves, so that the next procedure meets them.
func (o *operator) setWeight(h *host) bool {
	var change controlapi.MembershipChange
	for _, d := range h.attached {
		selector := controlapi.DeviceSelector{Node: h.getName(), Device: o.getMap().FindDevice(d.device).Name}
		change.Reweight = append(change.Reweight, controlapi.DeviceWeight{Selector: selector, Weight: sim.DrawElement[uint32](o.world, 1, 4, 16)})
	}
	return o.editMembers(change)
}

// restartNodes is the beginning of a rolling restart.
func (o *operator) restartNodes() bool {
	for _, h := range o.drawHosts()[:3] {
		o.stopNode(h)
		h.daemon.Kill()
		h.restorePower()
		o.waitFor(o.checkNodesAreActive)
		o.waitUntilSafe()
	}
	return true
}

// suspendDaemons pauses or kills up to half of the daemons for the rest of the run, and resumes the others.
func (o *operator) suspendDaemons() bool {
	o.Heal()
	hosts := o.drawHosts()
	count := 1 + o.world.Random.IntN(len(hosts)/2)
	for _, h := range hosts[count:] {
		h.daemon.Resume()
		h.startDaemon()
	}
	for _, h := range hosts[:count] {
		o.Tracef("suspend daemon=%d", h.id)
		sim.DrawElement(o.world, h.daemon.Pause, h.daemon.Kill)()
	}
	return o.replaceDisks()
}

// ageImage lets clients write for a while after the operator has taken a disk image.
func (o *operator) ageImage() {
	o.runLoad(4 * o.TimeScale)
	o.world.RunFor(minImageAge)
}

// cloneNode starts an old copy of a node's disks beside the original, and later directs the address to it.
func (o *operator) cloneNode() bool {
	o.healFaults()
	original := o.drawHosts()[0]
	clone := &host{cluster: o.cluster, id: original.id, daemon: original.daemon}
	for _, d := range original.attached {
		store := memstore.Open(nil, d.store.Snapshot(), memstore.Options{})
		clone.attached = append(clone.attached, &disk{owner: clone, device: d.device, store: store})
	}
	clone.disk = clone.attached[0]
	o.ageImage()
	clone.startNode()
	original.node.endpoint.Attach()
	o.runLoad(o.world.DrawDuration(2 * o.TimeScale))
	o.world.RunFor(o.world.DrawDuration(15 * time.Second))

	o.Tracef("switch to the clone of node=%d", clone.id)
	original.killNode()
	o.network.ResetConnections(rpc.NodePeer(clone.id))
	original.isDestroyed, o.hosts[clone.id-1] = true, clone
	clone.node.endpoint.Attach()
	for _, d := range clone.attached {
		o.devices[d.device-1] = d
		o.disks.removeDevice(d.device, true)
		o.disks.loadImage(d.device, d.store)
	}
	address := controlapi.NodeAddress{Node: clone.getName(), Address: fmt.Sprintf("clone-%d.invalid:1", o.getMap().Revision)}
	o.requireChange(controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{Readdress: []controlapi.NodeAddress{address}}})
	return true
}

// rollBackDisk reverts a disk to an image that was taken while the controllers were down. Two other nodes
// may be down when it starts.
func (o *operator) rollBackDisk() bool {
	o.healFaults()
	hosts := o.drawHosts()
	d := sim.DrawElement(o.world, hosts[0].attached...)
	o.controllers.stopLeader()
	o.runLoad(o.world.DrawDuration(2 * o.TimeScale))
	image := d.store.Snapshot()
	o.ageImage()
	o.destroyDisk(d, image)
	for _, h := range hosts[1:sim.DrawElement(o.world, 1, 3)] {
		h.killNode()
	}
	o.controllers.startLeader(1)
	hosts[0].startNode()
	o.runLoad(o.world.DrawDuration(8 * o.TimeScale))
	for _, h := range hosts {
		h.startNode()
	}
	return true
}
