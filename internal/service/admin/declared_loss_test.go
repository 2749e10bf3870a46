package admin

import (
	"slices"
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func makeInspectedPartition(name string, loss register.LossExtent, awaitedNodes ...string) Partition {
	partition := Partition{Name: name, HasQuorum: true, PossibleLoss: loss}
	for _, node := range awaitedNodes {
		partition.Current = append(partition.Current, Position{Node: node, Device: "disk", IsDown: true, IsAwaited: true})
	}
	return partition
}

func TestLossPlanNamesOnlyThePartitionsThatWaitForItsDevices(t *testing.T) {
	plan, err := makeLossPlan(catalogtest.NewMap(catalogtest.Options{}), "node-1", []ring.DeviceID{1}, []Partition{
		makeInspectedPartition("hot/0", register.LossNone),
		makeInspectedPartition("hot/1", register.LossNone, "node-1"),
		makeInspectedPartition("hot/2", register.LossNone, "node-1", "node-2"),
		makeInspectedPartition("hot/3", register.LossNone, "node-3"),
	})
	if err != nil || !slices.Equal(plan.PartitionsAtRisk, []string{"hot/1", "hot/2"}) ||
		!slices.Equal(plan.OtherAwaitedDevices, []string{"node-2/disk"}) {
		t.Errorf("plan=%+v error=%v, expected hot/1 and hot/2 at risk, and a wait for node-2/disk", plan, err)
	}
}

func TestLossPlanNeedsAnIntactQuorum(t *testing.T) {
	_, err := makeLossPlan(catalogtest.NewMap(catalogtest.Options{}), "node-1", []ring.DeviceID{1}, []Partition{
		makeInspectedPartition("hot/0", register.LossNone, "node-1"), makeInspectedPartition("hot/1", register.LossRecentChanges),
	})
	if rpc.GetCode(err) != rpc.CodeConflict || !strings.Contains(err.Error(), "hot/1") {
		t.Errorf("error=%v, expected a conflict that names hot/1", err)
	}
}

func TestSelectLostDevices(t *testing.T) {
	m := catalogtest.Apply(catalogtest.SetNodeDown(catalogtest.NewMap(catalogtest.Options{}), 2, true), catalog.Delta{
		Nodes: []*catalog.Node{{ID: 6, Name: "node-2"}, {ID: 7, Name: "unstarted"}},
		Devices: []*catalog.Device{
			{ID: 6, Node: 6, Name: "disk", Incarnation: 1},
			{ID: 7, Node: 1, Name: "second", Incarnation: 1},
			{ID: 8, Node: 1, Name: "unstarted"},
			{ID: 9, Node: 7, Name: "disk"},
		},
	})
	for _, testCase := range []struct {
		arguments    string
		expected     []ring.DeviceID
		expectedCode rpc.Code
	}{
		{"node-1", []ring.DeviceID{1, 7}, 0},
		{"node-1 second", []ring.DeviceID{7}, 0},
		{"node-2", []ring.DeviceID{2}, 0},
		{"node-1 disk absent", nil, rpc.CodeNotFound},
		{"absent", nil, rpc.CodeNotFound},
		{"unstarted", nil, rpc.CodeConflict},
	} {
		names := strings.Fields(testCase.arguments)
		devices, err := selectLostDevices(m, names[0], names[1:])
		if rpc.GetCode(err) != testCase.expectedCode || err == nil && !slices.Equal(devices, testCase.expected) {
			t.Errorf("devices=%v error=%v, expected %+v", devices, err, testCase)
		}
	}
}

func TestAdviceForAnOfflineDeviceDoesNotSelectItsNode(t *testing.T) {
	for isNodeDown, expected := range map[bool]string{true: "declare-lost node-1 --dry-run", false: "declare-lost node-1 disk --dry-run"} {
		report := Report{Status: &controlapi.Status{Nodes: []controlapi.NodeStatus{{Name: "node-1", IsDown: isNodeDown}}}}
		report.addAwaitedVoters([]Partition{makeInspectedPartition("hot/0", register.LossNone, "node-1")})
		if report.Health != HealthCritical || !strings.Contains(report.Findings[0].Action, expected) {
			t.Errorf("is_node_down=%t: findings=%+v, expected a critical one with %q", isNodeDown, report.Findings, expected)
		}
	}
}
