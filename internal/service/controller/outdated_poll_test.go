package controller

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// A release that stored such a reply would drop the fields that it does not know, and keep that catalog after its upgrade.
func TestCatalogRequestThatAnActivationOvertakesIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0, nil)
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	c.addresses = []string{listener.Addr().String()}
	server, node := c.newEndpoint(controlapi.ControllerPeer(1)), c.newEndpoint(rpc.NodePeer(1))
	var active atomic.Uint32
	server.SetClusterVersions(nextVersion, func() rpc.ClusterVersion { return rpc.ClusterVersion(active.Load()) })
	mux := rpc.NewMux()
	controlapi.PollMethod.Handle(mux, func(rpc.Peer, *controlapi.PollRequest) (*controlapi.PollReply, error) {
		active.Store(uint32(nextVersion))
		return new(controlapi.PollReply), nil
	})
	controlapi.FetchSnapshotMethod.Handle(mux, func(rpc.Peer, *controlapi.SnapshotRequest) (*controlapi.SnapshotReply, error) {
		active.Store(uint32(nextVersion))
		return new(controlapi.SnapshotReply), nil
	})
	server.Serve(listener, mux)
	for _, method := range []*rpc.Descriptor{&controlapi.PollMethod.Descriptor, &controlapi.FetchSnapshotMethod.Descriptor} {
		active.Store(uint32(rpc.SupportedClusterVersion))
		result := make(chan error, 1)
		node.Send(server.Peer(), method, method.NewRequest(), time.Now().Add(testTimeout), func(_ rpc.Message, err error) { result <- err })
		requireCode(t, <-result, rpc.CodeForbidden)
		if active.Load() != uint32(nextVersion) {
			t.Errorf("method=%s was refused before the activation", method.Name)
		}
	}
}
