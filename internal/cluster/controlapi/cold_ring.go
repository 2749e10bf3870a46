package controlapi

import (
	"context"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// coldRingTimeout covers the construction of the largest ring, and the wait for removal permits.
	coldRingTimeout = 20 * time.Second
	// coldRingRequestInterval separates the repetitions of a request, which a new leader does not know.
	coldRingRequestInterval = 2 * time.Second
)

// RequestColdRingMethod makes the leader create the deferred cold ring. It needs rpc.GateDeferredColdRing.
var RequestColdRingMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](
	rpc.ControllerMethods+41, "control.request_cold_ring", rpc.RoleNode|rpc.RoleGateway)

var _ catalog.ColdRingRequester = (*Follower)(nil)

// RequestColdRing implements catalog.ColdRingRequester. It fails at once while no leader is reachable.
func (f *Follower) RequestColdRing() error {
	hasColdRing := func(m *catalog.Map) bool { return m.HasRing(ring.Cold) }
	for deadline := time.Now().Add(coldRingTimeout); !hasColdRing(f.Current()); {
		if !f.IsConnected() || time.Now().After(deadline) {
			return rpc.Errorf(rpc.CodeUnavailable, "the controllers have not created the cold ring: is_connected=%t", f.IsConnected())
		}
		client := f.client.WithTimeout(coldRingRequestInterval)
		if _, err := callLeader(client, RequestColdRingMethod, &rpc.Empty{}, coldRingRequestInterval); err != nil && !IsControllerBusy(err) {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), coldRingRequestInterval)
		// The timeout repeats the request.
		_, _ = f.WaitUntil(ctx, hasColdRing)
		cancel()
	}
	return nil
}
