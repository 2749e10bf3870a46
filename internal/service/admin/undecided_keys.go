package admin

import (
	"fmt"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

// addUndecidedKeys asks the nodes whose heartbeats count such keys. It shows the count of a node that does not answer.
func (r *Report) addUndecidedKeys(environment catalog.Environment) {
	nodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(node controlapi.NodeStatus) bool {
		return node.IsDown || node.Statistics.UndecidedKeyCount == 0
	})
	m, names := environment.Maps.Current(), make([][]string, len(nodes))
	sched.ForEach(environment.Runtime, len(nodes), quorumInspectionConcurrency, func(index int) {
		keys, err := register.FetchUndecidedKeys(environment, nodes[index].ID)
		if err != nil {
			names[index] = []string{fmt.Sprintf("%d of node %s", nodes[index].Statistics.UndecidedKeyCount, nodes[index].Name)}
		}
		for _, key := range keys {
			bucket := m.FindBucket(key.Bucket())
			if placement, err := m.Locate(key); err == nil && bucket != nil {
				names[index] = append(names[index], fmt.Sprintf("%q (partition %v)", bucket.Name+"/"+key.Name(), placement.Partition))
			}
		}
	})
	r.addNames(HealthCritical, "keys_undecided", "keys that answer 503 until a silent device shows the outcome of a write", slices.Concat(names...),
		"run `ringstore partition show PARTITION`, and start the nodes of its silent devices, or wait until they are marked out; "+
			"if they cannot return, run `ringstore device declare-lost NODE`; if a key remains after that, its object is lost: "+
			"run `ringstore partition rebuild PARTITION --dry-run`")
	r.sortFindings()
}

// HasUndecidableKey reports whether the node of a primary names an undecided key of partition, although no voter is expected to return.
func HasUndecidableKey(environment catalog.Environment, partition ring.PartitionID) bool {
	m := environment.Maps.Current()
	placement, _ := m.FindPlacement(partition)
	isAwaited := func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		return m.IsDeviceDown(id) && !device.IsOut && !device.IsRemoved && !device.IsDeclaredLost
	}
	return !slices.ContainsFunc(placement.Voters(), isAwaited) && slices.ContainsFunc(placement.Primaries(), func(device ring.DeviceID) bool {
		// A node that does not answer coordinates nothing.
		keys, _ := register.FetchUndecidedKeys(environment, m.FindDevice(device).Node)
		return slices.ContainsFunc(keys, func(key catalog.Key) bool {
			located, err := m.Locate(key)
			return err == nil && located.Partition == partition
		})
	})
}
