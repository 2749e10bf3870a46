package register

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

type fixedSource struct {
	catalog.Source
	m *catalog.Map
}

func (s fixedSource) Current() *catalog.Map { return s.m }

// The Server has no device, so each refusal precedes storage.
func TestInvalidRequestsAreRefusedBeforeStorage(t *testing.T) {
	m, gateway := catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), rpc.Peer{Role: rpc.RoleGateway}
	c := &coordinator{server: &Server{environment: catalog.Environment{Maps: fixedSource{m: m}}}}
	route, wrongRoute := m.MakeRoute(testPlacement, 1), catalog.Route{Partition: testPlacement.Partition + 1}
	RequireCode(t, checkEntry(m, wrongRoute, makeEntries(makeVersion(1, 1))[0]), rpc.CodeInvalid)
	RequireCode(t, c.checkUpdate(rpc.NodePeer(1), &updateRequest{Route: route, Key: testKey}), 0)
	RequireCode(t, c.checkUpdate(rpc.NodePeer(1), &updateRequest{Route: wrongRoute, Key: testKey}), rpc.CodeInvalid)
	RequireCode(t, c.checkUpdate(gateway, &updateRequest{Route: route, Key: testKey}), rpc.CodeForbidden)
	_, err := c.server.checkReadHeader(gateway, header{Route: route, Incarnation: 1})
	RequireCode(t, err, rpc.CodeForbidden)
	c.ballot = makeVersion(2, 0).Ballot
	RequireCode(t, c.checkUpdate(rpc.NodePeer(1), &updateRequest{Route: route, Key: testKey, Observed: makeVersion(1, 0)}), rpc.CodeNotLeader)
}
