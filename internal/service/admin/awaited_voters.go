package admin

import (
	"fmt"
	"slices"

	"ringstore/internal/replication/register"
)

func (p Partition) listAwaitedPositions() []Position {
	return slices.DeleteFunc(slices.Concat(p.Current, p.Next), func(position Position) bool { return !position.IsAwaited })
}

// isWaiting reports whether p recovers once the awaited voters answer or are declared lost.
func (p Partition) isWaiting() bool {
	return p.PossibleLoss == register.LossNone && len(p.listAwaitedPositions()) > 0
}

// listAwaitedDevices returns distinct, sorted names of the form NODE/DEVICE.
func listAwaitedDevices(partitions ...Partition) (names []string) {
	for _, partition := range partitions {
		for _, position := range partition.listAwaitedPositions() {
			names = append(names, position.Node+"/"+position.Device)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *Report) addAwaitedVoters(partitions []Partition) {
	waiting := slices.DeleteFunc(slices.Clone(partitions), func(p Partition) bool { return !p.isWaiting() })
	if len(waiting) == 0 {
		return
	}
	for _, partition := range waiting {
		r.WaitingPartitions = append(r.WaitingPartitions, partition.ID)
	}
	example := waiting[0].listAwaitedPositions()[0]
	arguments := example.Node + " " + example.Device
	for _, node := range r.Nodes {
		if node.Name == example.Node && node.IsDown {
			arguments = example.Node
		}
	}
	r.addNames(HealthCritical, "voters_awaited",
		fmt.Sprintf("%d partitions answer 503 until these devices return, which may hold their latest writes", len(waiting)),
		listAwaitedDevices(waiting...), fmt.Sprintf("start each node with its disks, which loses nothing; only if a disk cannot return, "+
			"declare it lost, as in `ringstore device declare-lost %s --dry-run`", arguments))
	r.sortFindings()
}
