package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

const flashNodeCount = 6

var policyClasses = [ring.PolicyCount]string{ring.Hot: "ssd", ring.Cold: "hdd"}

func TestDeviceClassSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 12, runDeviceClassSimulation, "fault.limit_policy", "fault.reclassify_node", "placement.limited", "object.transition")
}

// runDeviceClassSimulation changes the classes of devices and rings amid the other faults, while versions move from one ring to the other.
func runDeviceClassSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.policy, options.hasColdClasses, options.spareNodeCount = ring.Hot, true, flashNodeCount+1
	c := newCluster(world, options)
	var change controlapi.MembershipChange
	for index, h := range c.hosts {
		class := policyClasses[ring.Cold]
		if index < flashNodeCount {
			class = policyClasses[ring.Hot]
		}
		change.Reclassify = append(change.Reclassify, controlapi.DeviceClass{Selector: h.makeSelector(), Class: class})
	}
	w := startWorkload(c, false)
	f := newFaultSet(w)
	f.requireMembershipChange(change)
	c.StartMessageFaults()
	w.InjectFaults(faultCount, append(f.listFaults(),
		sim.Fault{Name: "limit_policy", Weight: 12, Inject: f.toggleClassLimit},
		sim.Fault{Name: "reclassify_node", Weight: 4, Inject: f.reclassifyNode}))
	c.Stop()
	f.liftUnsatisfiableLimits()
	c.declareDestroyedHosts()
	c.runUntil(repairTimeout, c.checkPlacementClasses)
	w.checkRecovery()
	return c.collectResult()
}

func (f *faultSet) requireMembershipChange(change controlapi.MembershipChange) {
	f.runUntil(progressTimeout, func() error {
		if !f.changeMembership(change) {
			return errors.New("the controllers have not applied the change of classes")
		}
		return nil
	})
}

func (f *faultSet) toggleClassLimit() bool {
	limit := controlapi.PolicyClass{Policy: sim.DrawElement(f.world, ring.Hot, ring.Cold)}
	if f.getMap().Settings.GetDeviceClass(limit.Policy) == "" {
		limit.Class = policyClasses[limit.Policy]
	}
	return f.changeMembership(controlapi.MembershipChange{LimitPolicies: []controlapi.PolicyClass{limit}})
}

func (f *faultSet) reclassifyNode() bool {
	change := controlapi.DeviceClass{
		Selector: sim.DrawElement(f.world, f.hosts...).makeSelector(), Class: sim.DrawElement(f.world, "ssd", "hdd", "unused"),
	}
	return f.changeMembership(controlapi.MembershipChange{Reclassify: []controlapi.DeviceClass{change}})
}

// liftUnsatisfiableLimits stands for the operator of a class that has too few nodes without the destroyed ones.
func (f *faultSet) liftUnsatisfiableLimits() {
	for policy := range ring.Policy(ring.PolicyCount) {
		usable := slices.DeleteFunc(slices.Clone(f.hosts), func(h *host) bool {
			device := f.getMap().FindDevice(h.device)
			return h.isDestroyed || device.IsRemoved || !f.getMap().Settings.AdmitsClass(policy, device.Class)
		})
		if len(usable) < policy.MinListLength() {
			f.requireMembershipChange(controlapi.MembershipChange{LimitPolicies: []controlapi.PolicyClass{{Policy: policy}}})
		}
	}
}

func (c *cluster) checkPlacementClasses() error {
	m := c.getMap()
	for placement := range m.AllPlacements() {
		limit := m.Settings.GetDeviceClass(placement.Partition.Policy())
		for _, id := range placement.Devices() {
			if class := m.FindDevice(id).Class; limit != "" && class != limit {
				return fmt.Errorf("placement=%+v lists device=%d of class=%q, expected %q", placement, id, class, limit)
			}
		}
		if limit != "" {
			c.Counts["placement.limited"]++
		}
	}
	return nil
}
