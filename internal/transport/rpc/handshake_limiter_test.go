package rpc_test

import (
	"net"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestQueuedDialCausesNoSuspicion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	server, client := f.startServer(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
	releasePermit := client.BlockFirstDials()
	requireCode(t, (<-sendRequest(client, echoMethod, &message{}, 500*time.Millisecond)).err, rpc.CodeUnreachable)
	if client.IsSuspected(serverPeer) || server.ConnectionCount() != 0 {
		t.Fatalf("is_suspected=%t connection_count=%d, expected false and 0", client.IsSuspected(serverPeer), server.ConnectionCount())
	}
	releasePermit()
	testutil.RequireNoError(t, pingServer(client))
}

func TestInboundConnectionReplacesQueuedDial(t *testing.T) {
	f := newFixture(t)
	server, client := f.startServer(serverPeer, rpc.TestLimits{}), f.startServer(clientPeer, rpc.TestLimits{})
	client.BlockFirstDials()
	results := sendRequest(client, echoMethod, &message{}, testTimeout)
	_, err := callEcho(server, clientPeer, &message{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, (<-results).err)
	if count := client.ConnectionCount(); count != 1 {
		t.Fatalf("connection_count=%d, expected 1", count)
	}
}

func TestSilentPeersDoNotBlockOtherHandshakes(t *testing.T) {
	t.Parallel()
	const silentCount = 40
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	client := f.startClient(clientPeer, rpc.TestLimits{})
	address, _ := f.resolveAddress(serverPeer)
	failures := make(chan error, silentCount)
	for index := range ring.NodeID(silentCount) {
		peer := rpc.NodePeer(100 + index)
		listener := f.listenAs(peer)
		inbound, err := net.Dial("tcp", address)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { listener.Close(); inbound.Close() })
		echoMethod.Send(client, peer, &message{}, time.Now().Add(testTimeout), func(_ *message, err error) { failures <- err })
	}
	testutil.RequireNoError(t, pingServer(client))
	if len(failures) > 0 {
		t.Fatalf("the call waited for the end of a silent handshake: %v", <-failures)
	}
}

func TestBulkLaneOpensAfterLargeFrame(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	client := f.startClient(clientPeer, rpc.TestLimits{})
	for index, request := range []*message{{}, {isBulk: true}, makeMessage(1 << 20), {isBulk: true}} {
		_, err := callEcho(client, serverPeer, request)
		testutil.RequireNoError(t, err)
		if count, expected := client.ConnectionCount(), []int{1, 1, 1, 2}[index]; count != expected {
			t.Fatalf("index=%d: connection_count=%d, expected %d", index, count, expected)
		}
	}
}
