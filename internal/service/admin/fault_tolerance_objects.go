package admin

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
)

// The write rule lets a new object lack two fragments, or have copies on handoffs, so it may not survive the zone that its list does.

// Beyond these limits, recent objects count as unconfirmed.
const (
	maxInspectedPartitionCount = 256
	inspectionTimeout          = 3 * time.Second
)

var errObjectsUnconfirmed = errors.New("an object is not known to survive each zone and site")

// ConfirmFaultTolerance sets FaultTolerance.HasUnconfirmedObjects. It follows the rules of package sched.
func (r *Report) ConfirmFaultTolerance(environment catalog.Environment) {
	f := r.FaultTolerance
	if f == nil || f.ZoneCount == 1 || len(f.RequiredZones) >= f.ZoneCount {
		return
	}
	f.HasUnconfirmedObjects = r.Health >= HealthDegraded || r.Redundancy.MisplacedObjectCount > 0 || r.inspectRecentObjects(environment) != nil
}

func (r *Report) inspectRecentObjects(environment catalog.Environment) error {
	var nodes []ring.NodeID
	for _, node := range r.Nodes {
		if !node.IsDown && !isRetired(node) {
			nodes = append(nodes, node.ID)
		}
	}
	partitions, err := register.FetchUnconfirmedPartitions(environment, nodes)
	if err != nil || len(partitions) == 0 {
		return err
	}
	if len(partitions) > maxInspectedPartitionCount {
		return errObjectsUnconfirmed
	}
	runtime, m, stack, tolerance := environment.Runtime, environment.Maps.Current(), client.NewStack(environment), *r.FaultTolerance
	deadline := runtime.Now().Add(inspectionTimeout)
	inspectPartition := func(index int) error {
		placement, _ := m.FindPlacement(partitions[index])
		domains := tolerance.listDispensableDomains(m, placement)
		isSafe := func(inspected *repair.Object) bool {
			return runtime.Now().Before(deadline) && !slices.ContainsFunc(domains, func(devices ring.List) bool {
				return !staysReadable(inspected, func(id ring.DeviceID) bool { return slices.Contains(devices, id) })
			})
		}
		if runtime.Now().After(deadline) || !inspectChanges(stack, placement, isSafe) {
			return errObjectsUnconfirmed
		}
		return nil
	}
	var isConfirmed atomic.Bool
	var finished sched.Event
	// A request in progress can outlast the deadline.
	runtime.Go(func() {
		isConfirmed.Store(sched.TryEach(runtime, len(partitions), nodeQueryConcurrency, inspectPartition) == nil)
		finished.Set()
	})
	if !finished.Wait(runtime, deadline) || !isConfirmed.Load() {
		return errObjectsUnconfirmed
	}
	return nil
}

// listDispensableDomains returns the devices that placement has in each zone and site whose loss the lists survive.
func (f *FaultTolerance) listDispensableDomains(m *catalog.Map, placement ring.Placement) (domains []ring.List) {
	addDomains := func(domainCount int, required map[string][]string, getDomain func(zone string) string) {
		indexes := map[string]int{}
		for _, id := range placement.Devices() {
			name := getDomain(m.FindNode(m.FindDevice(id).Node).Zone)
			if domainCount <= 1 || required[name] != nil {
				continue
			}
			if _, found := indexes[name]; !found {
				indexes[name], domains = len(domains), append(domains, nil)
			}
			domains[indexes[name]] = append(domains[indexes[name]], id)
		}
	}
	addDomains(f.ZoneCount, f.RequiredZones, func(zone string) string { return zone })
	addDomains(f.SiteCount, f.RequiredSites, ring.GetSite)
	return domains
}
