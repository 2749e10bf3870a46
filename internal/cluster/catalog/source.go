package catalog

import (
	"errors"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Source is a process's cache of the controller's state.
type Source interface {
	// Current returns the newest known Map. Revisions never decrease.
	Current() *Map
	// RequestRevision starts to fetch revision, from the controllers or else from holder, unless it
	// is already known. It never blocks.
	RequestRevision(revision Revision, holder rpc.Peer)
	// HoldsCatalogLease reports whether Current is known to contain every restricting change that
	// returned before the call. Only nodes hold the lease.
	HoldsCatalogLease() bool
	// IsConnected reports whether the latest poll reached a leader of the controllers.
	IsConnected() bool
	// ClusterTime returns a lower bound of cluster time. Ages and expiry use it.
	ClusterTime() time.Time
	// ProjectedClusterTime returns ClusterTime plus the time since it last advanced. Whatever the controllers'
	// clocks do, cluster time exceeds it only by one tick and by the time gaps after ClusterTime.
	ProjectedClusterTime() time.Time
	// ReferenceTime returns the controllers' median wall clock, extrapolated with the local monotonic
	// clock. Write deadlines use it, and LastModified stays within a bound of it.
	ReferenceTime() time.Time
}

// Environment holds what every protocol component of a process needs.
type Environment struct {
	Runtime   sched.Runtime
	Transport rpc.Transport
	Maps      Source
	// Load may be nil.
	Load *loadsignal.Monitor
}

// IsReachable reports whether neither the controller nor the transport suspects device.
func (e Environment) IsReachable(m *Map, device ring.DeviceID) bool {
	return !e.IsKnownDown(m, device) && !e.Transport.IsSuspected(m.DevicePeer(device))
}

// IsKnownDown is Map.IsDeviceDown, but without a leader it ignores the marks of nodes and devices, because only a leader clears them.
func (e Environment) IsKnownDown(m *Map, device ring.DeviceID) bool {
	return m.IsDeviceDown(device) && (m.FindDevice(device) == nil || e.Maps.IsConnected())
}

// LearnFromError starts to fetch a newer Map if err shows that peer has one.
func (e Environment) LearnFromError(peer rpc.Peer, err error) {
	if refusal, found := errors.AsType[*rpc.Error](err); found && refusal.Code == rpc.CodeStaleMap {
		e.Maps.RequestRevision(Revision(refusal.Revision), peer)
	}
}

// LearnFromRoute returns the current Map, and starts to fetch a newer one if caller has one.
func (e Environment) LearnFromRoute(caller rpc.Peer, route Route) *Map {
	m := e.Maps.Current()
	if route.Revision > m.Revision {
		e.Maps.RequestRevision(route.Revision, caller)
	}
	return m
}
