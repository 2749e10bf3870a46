package simulation

import (
	"slices"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
)

// swapDisks stops a disk on each of one or two running nodes, and later starts it again, as it was or empty.
func (o *operator) swapDisks() bool {
	for _, h := range o.drawHosts()[:sim.DrawElement(o.world, 1, 1, ring.Hot.FaultTolerance())] {
		d, process := sim.DrawElement(o.world, h.attached...), h.node
		if !d.stopDevice() {
			continue
		}
		o.observer.recordChange()
		o.Counts["device.stop"]++
		if o.world.DrawBool(0.5) {
			d.replaceContents(nil)
		}
		if o.world.DrawBool(0.5) {
			// The tasks of the earlier incarnation are still running.
			d.startDevice(process)
		} else {
			o.ScheduleUndo(func() { d.startDevice(process) })
		}
	}
	return true
}

// stopDevice is `ringstore device stop`, or the closing of a device that has failed.
func (d *disk) stopDevice() (isStopped bool) {
	h := d.owner
	process, services, disks, store := h.node, h.services, h.diskSet, d.store
	if services == nil {
		return false
	}
	h.Tracef("stop device=%d", d.device)
	d.recordServiceEnd()
	if h.world.DrawBool(0.5) {
		store.Close()
	}
	process.Run(time.Minute, func() {
		services.RemoveDisk(disks, d.device)
		store.Close()
		isStopped = true
	})
	if process.IsKilled() {
		return false
	}
	if !isStopped {
		// The process is paused, and must not stop the device after the procedure has ended.
		h.killNode()
		h.startNode()
		return false
	}
	h.opened = slices.DeleteFunc(slices.Clone(h.opened), func(other *disk) bool { return other == d })
	return true
}

// startDevice repeats `ringstore device start` until it succeeds. A later process than process opens d by itself.
func (d *disk) startDevice(process *follower) {
	h := d.owner
	if process.IsKilled() {
		return
	}
	services, disks := h.services, h.diskSet
	h.opened = append(slices.Clone(h.opened), d)
	d.openStore()
	process.Go(func() {
		for process.Current().FindDevice(d.device) == nil {
			process.Sleep(time.Second)
		}
		for ; ; d.openStore() {
			opened := register.Disk{ID: d.device, Store: d.store, Continuity: d.evidence, Tables: h.options.tables}
			err := services.AddDisk(disks, process.controller, opened)
			h.Tracef("start device=%d error=%v", d.device, err)
			if err == nil {
				h.Counts["device.start"]++
				return
			}
			d.store.Close()
			process.Sleep(time.Second)
		}
	})
}
