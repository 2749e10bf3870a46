package keyring

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// cacheProcess is a simulated process whose catalog the test sets. No controller runs.
type cacheProcess struct {
	catalog.Source
	*Cache
	process *sim.Process
	current *catalog.Map
}

func (p *cacheProcess) Current() *catalog.Map { return p.current }

func (p *cacheProcess) getCurrentKey() (key encryption.WrappingKey, err error) {
	p.process.Run(time.Minute, func() { _, key, err = p.GetCurrentKey(1) })
	return key, err
}

func TestGatewayFetchesTheKeyFromANode(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	network, unencrypted := sim.NewNetwork(world), catalogtest.NewMap(catalogtest.Options{})
	startProcess := func(peer rpc.Peer) *cacheProcess {
		p, mux := &cacheProcess{process: world.NewProcess(), current: unencrypted}, rpc.NewMux()
		endpoint := network.NewEndpoint(p.process, peer, mux)
		p.Cache = NewCache(catalog.Environment{Runtime: p.process, Transport: endpoint, Maps: p}, controlapi.NewClient(p.process, endpoint, 3))
		p.RegisterHandlers(mux)
		return p
	}
	revokedPeer, master := rpc.Peer{Role: rpc.RoleGateway, ID: 2}, makeRecoveryKey(1).DeriveMasterKey(5)
	encrypted := catalogtest.Apply(unencrypted, catalog.Delta{MasterKey: uint64(master.ID()), RevokedIdentities: []string{revokedPeer.String()}})
	node, gateway := startProcess(rpc.NodePeer(1)), startProcess(rpc.Peer{Role: rpc.RoleGateway, ID: 1})
	if _, err := gateway.getCurrentKey(); !errors.Is(err, encryption.ErrNoKeys) {
		t.Errorf("without encryption: error=%v, expected ErrNoKeys", err)
	}
	requireMissingKey := func(description string, p *cacheProcess) {
		p.current = encrypted
		if _, err := p.getCurrentKey(); rpc.GetCode(err) != rpc.CodeNotFound {
			t.Errorf("%s: error=%v, expected a missing key", description, err)
		}
	}
	node.contents.Store(&cacheContents{master: master})
	requireMissingKey("the node's catalog is behind its key", gateway)
	node.current = encrypted
	requireMissingKey("a revoked gateway", startProcess(revokedPeer))
	requireMissingKey("a daemon", startProcess(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}))
	// The second catalog stands for a restore by controllers that have lost the key.
	for _, m := range []*catalog.Map{encrypted, unencrypted} {
		gateway.current = m
		expected := mustSucceed(master.DeriveTenantKey(master.ID(), 1))
		if key, err := gateway.getCurrentKey(); !reflect.DeepEqual(key, encryption.NewWrappingKey(&expected)) {
			t.Errorf("revision=%d: error=%v, expected the tenant's key", m.Revision, err)
		}
	}
}
