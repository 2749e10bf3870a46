package sim

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// Publisher stands in for the controllers' distribution of Maps.
type Publisher struct {
	world *World
	// MaxDelay bounds the random delay with which a Source learns a revision that it has not requested.
	MaxDelay time.Duration
	latest   *catalog.Map
	sources  []*Source
}

// NewPublisher returns a Publisher of initial.
func NewPublisher(world *World, initial *catalog.Map) *Publisher {
	return &Publisher{world: world, MaxDelay: time.Millisecond, latest: initial}
}

// Latest returns the newest Map.
func (p *Publisher) Latest() *catalog.Map { return p.latest }

// Publish makes next the newest Map.
func (p *Publisher) Publish(next *catalog.Map) {
	p.latest = next
	p.sources = slices.DeleteFunc(p.sources, func(source *Source) bool { return source.process.isKilled })
	for _, source := range p.sources {
		source.scheduleUpdate(next, p.world.DrawDuration(p.MaxDelay))
	}
}

// Source implements catalog.Source for one Process.
type Source struct {
	// OnChange, if set, is called after each change. It must not block.
	OnChange func(previous, next *catalog.Map)
	// ReferenceOffset is the error of ReferenceTime.
	ReferenceOffset time.Duration
	// StoppedClusterTime, unless it is zero, is the last cluster time that the process has received.
	StoppedClusterTime time.Time
	// KeepsCatalogLease means that the changes which the Source lacks have not returned yet.
	KeepsCatalogLease bool
	// LacksCatalogLease means that the lease has lapsed although the Source is current.
	LacksCatalogLease bool
	// IsFrozen means that the Source learns no further revision.
	IsFrozen bool
	// IsDisconnected means that the Source reaches no leader of the controllers.
	IsDisconnected bool

	publisher *Publisher
	process   *Process
	current   *catalog.Map
}

// NewSource returns a Source that starts at the newest Map.
func (p *Publisher) NewSource(process *Process) *Source {
	source := &Source{publisher: p, process: process, current: p.latest}
	p.sources = append(p.sources, source)
	return source
}

// Current implements catalog.Source.
func (s *Source) Current() *catalog.Map { return s.current }

// RequestRevision implements catalog.Source.
func (s *Source) RequestRevision(revision catalog.Revision, _ rpc.Peer) {
	if revision > s.current.Revision {
		s.scheduleUpdate(s.publisher.latest, s.publisher.world.DrawDuration(2*time.Millisecond))
	}
}

func (s *Source) scheduleUpdate(next *catalog.Map, delay time.Duration) {
	s.publisher.world.scheduleOn(s.process, delay, func() {
		if previous := s.current; next.Revision > previous.Revision && !s.IsFrozen {
			s.current = next
			if s.OnChange != nil {
				s.OnChange(previous, next)
			}
		}
	})
}

// HoldsCatalogLease implements catalog.Source.
func (s *Source) HoldsCatalogLease() bool {
	return s.KeepsCatalogLease || !s.LacksCatalogLease && s.current.Revision == s.publisher.latest.Revision
}

// IsConnected implements catalog.Source.
func (s *Source) IsConnected() bool { return !s.IsDisconnected }

// ClusterTime implements catalog.Source.
func (s *Source) ClusterTime() time.Time {
	return cmp.Or(s.StoppedClusterTime, s.publisher.world.Now())
}

// ProjectedClusterTime implements catalog.Source.
func (s *Source) ProjectedClusterTime() time.Time { return s.publisher.world.Now() }

// ReferenceTime implements catalog.Source.
func (s *Source) ReferenceTime() time.Time { return s.publisher.world.Now().Add(s.ReferenceOffset) }

// NewEnvironment attaches process to network as peer, with a new Source.
func NewEnvironment(process *Process, network *Network, publisher *Publisher, peer rpc.Peer, mux *rpc.Mux) (catalog.Environment, *Source) {
	source := publisher.NewSource(process)
	return catalog.Environment{Runtime: process, Transport: network.NewEndpoint(process, peer, mux), Maps: source}, source
}
