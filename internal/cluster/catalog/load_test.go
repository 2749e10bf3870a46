package catalog_test

import (
	"slices"
	"testing"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

type suspectingTransport struct {
	rpc.Transport
	suspected []uint32
}

func (t suspectingTransport) IsSuspected(peer rpc.Peer) bool {
	return slices.Contains(t.suspected, peer.ID)
}

func makeLoadEnvironment(shedding, suspected []uint32) catalog.Environment {
	environment := catalog.Environment{Transport: suspectingTransport{suspected: suspected}, Load: loadsignal.NewMonitor(0)}
	for _, node := range shedding {
		environment.Load.RecordReply(node, loadsignal.Statement{NodeLevel: loadsignal.MaxLevel}, 0)
	}
	return environment
}

func TestOrderDevices(t *testing.T) {
	m, devices := catalogtest.NewMap(catalogtest.Options{}), ring.List{1, 2, 3, 4, 5}
	makeLoadEnvironment([]uint32{2, 4}, []uint32{1}).OrderDevices(m, ring.MakePartitionID(ring.Hot, 0), devices)
	if expected := (ring.List{3, 5, 2, 4, 1}); !slices.Equal(devices, expected) {
		t.Errorf("devices=%v, expected %v", devices, expected)
	}
}

func TestSelectPositions(t *testing.T) {
	distinct := []string{"a", "b", "c", "d", "e"}
	for _, testCase := range []struct {
		name                string
		zones               []string
		shedding, suspected []uint32
		minUsualCount       int
		expected            uint32
	}{
		{name: "no load", zones: distinct, expected: 0b00111},
		{name: "one primary sheds", zones: distinct, shedding: []uint32{2}, expected: 0b01101},
		{name: "a handoff sheds too", zones: distinct, shedding: []uint32{2, 4}, expected: 0b10101},
		{name: "all shed", zones: distinct, shedding: []uint32{1, 2, 3, 4, 5}, expected: 0b00111},
		{name: "an unreachable primary goes first", zones: distinct, shedding: []uint32{1, 5}, suspected: []uint32{3}, expected: 0b01011},
		{name: "two primaries stay", zones: distinct, shedding: []uint32{2, 3}, minUsualCount: 2, expected: 0b01101},
		{name: "zone limit", zones: []string{"a", "a", "b", "a", "c"}, shedding: []uint32{3}, expected: 0b10011},
		{name: "site limit", zones: []string{"x/a", "x/b", "y/a", "x/c", "x/d"}, shedding: []uint32{3}, expected: 0b00111},
		{name: "one zone", zones: []string{"a", "a", "a", "a", "a"}, shedding: []uint32{3}, expected: 0b01011},
	} {
		m, delta := catalogtest.NewMap(catalogtest.Options{}), catalog.Delta{}
		for node := range m.AllNodes() {
			changed := *node
			changed.Zone = testCase.zones[node.ID-1]
			delta.Nodes = append(delta.Nodes, &changed)
		}
		selected := makeLoadEnvironment(testCase.shedding, testCase.suspected).SelectPositions(catalogtest.Apply(m, delta), catalog.Substitution{
			Partition: ring.MakePartitionID(ring.Hot, 0), List: ring.List{1, 2, 3, 4, 5}, Count: 3, AvoidedRank: catalog.RankShedding,
			MinUsualCount: testCase.minUsualCount, StoresCopies: true,
		})
		if selected != testCase.expected {
			t.Errorf("%s: selected=%05b, expected %05b", testCase.name, selected, testCase.expected)
		}
	}
}
