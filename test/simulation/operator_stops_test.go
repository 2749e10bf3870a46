package simulation

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/replication/blob"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/sim"
)

// stopAttemptCount is the number of times that the operator asks `ringstore node can-stop` in one procedure.
const stopAttemptCount = 8

// stopNodes stops random nodes whenever `ringstore node can-stop` permits it. It does not wait for the health ok
// in between, and sometimes replaces a disk first.
func (o *operator) stopNodes() bool {
	o.healFaults()
	if o.world.DrawBool(0.5) {
		o.replaceDisks()
	}
	var stopped []*host
	for range stopAttemptCount {
		o.runLoad(o.world.DrawDuration(2 * o.TimeScale))
		o.world.RunFor(o.world.DrawDuration(2 * o.TimeScale))
		if len(stopped) > 0 && o.world.DrawBool(0.4) {
			stopped[0].restorePower()
			stopped = stopped[1:]
		}
		selected := o.drawHosts()[:sim.DrawElement(o.world, 1, 1, 2, 3)]
		if o.violation != nil || !o.canStop(selected) {
			continue
		}
		o.Counts["verdict.can_stop"]++
		for _, h := range selected {
			o.stopNode(h)
			h.daemon.Kill()
		}
		stopped = append(stopped, selected...)
		if err := o.disks.checkAvailability(); err != nil {
			o.reportViolation("node can-stop says yes, but %w", err)
		}
	}
	for _, h := range stopped {
		h.restorePower()
	}
	return true
}

// canStop is `ringstore node can-stop`.
func (o *operator) canStop(hosts []*host) (canStop bool) {
	var selector admin.StopSelector
	for _, h := range hosts {
		selector.Names = append(selector.Names, h.getName())
	}
	o.admin.Run(progressTimeout, func() {
		since := o.admin.Now()
		o.admin.Sleep(sim.DrawElement[time.Duration](o.world, 1, 4, 4, 8) * statusInterval)
		if status := o.observer.fetchStatus(since); status != nil {
			verdict, err := admin.JudgeStop(o.admin.getEnvironment(), o.admin.controller, status, selector)
			o.Tracef("can-stop verdict=%+v error=%v", verdict, err)
			canStop = err == nil && verdict.CanStop
		}
	})
	return canStop
}

// checkAvailability requires that the running nodes have a quorum of each partition, and can read every blob.
func (o *diskOracle) checkAvailability() error {
	var running deviceSet
	for _, d := range o.devices {
		if d.owner.services != nil && !d.isDetached {
			running |= makeDeviceSet(d.device)
		}
	}
	for placement := range o.getMap().AllPlacements() {
		if !placement.HasQuorum(running.contains) {
			return fmt.Errorf("running devices=%v are no quorum of placement=%+v", running, placement)
		}
	}
	isUnreadable := func(e *storedExtent) bool {
		return e.matchCopies(func(f *storedFragment) deviceSet { return f.live & running }) < blob.CountDataFragments(o.options.policy)
	}
	for _, b := range o.blobList {
		if b.isReferenced && !o.isBucketFinished(b.owner.key) && slices.ContainsFunc(b.extents, isUnreadable) {
			return fmt.Errorf("running devices=%v cannot read %v", running, b)
		}
	}
	return nil
}
