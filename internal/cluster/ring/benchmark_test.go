package ring

import (
	"fmt"
	"slices"
	"sync"
	"testing"
)

func reportImbalance(b *testing.B, summary Summary, members []Member) {
	getNodeID := func(member Member) uint32 { return uint32(member.Node) }
	b.ReportMetric(100*measureImbalance(summary, members, getDeviceID, getCopyCount), "device-imbalance-%")
	b.ReportMetric(100*measureImbalance(summary, members, getNodeID, getCopyCount), "node-imbalance-%")
}

// BenchmarkLargeCluster builds and changes rings of 1,000 nodes with 24 devices each.
func BenchmarkLargeCluster(b *testing.B) {
	for _, policy := range []Policy{Hot, Cold} {
		for _, zoneCount := range []int{1, 4, 10} {
			b.Run(fmt.Sprintf("%v/zones=%d", policy, zoneCount), func(b *testing.B) { benchmarkLargeCluster(b, policy, zoneCount) })
		}
	}
}

func benchmarkLargeCluster(b *testing.B, policy Policy, zoneCount int) {
	const nodeCount, devicesPerNode, partitionCount = 1000, 24, 1 << 20
	before := createMembers(nodeCount, devicesPerNode, zoneCount)
	b.Run("build", func(b *testing.B) {
		var r *Ring
		for b.Loop() {
			r = buildRing(b, policy, partitionCount, before)
		}
		reportImbalance(b, Summarize(r, nil), before)
		b.ReportMetric(float64(len(encodeRing(b, r))), "ring-bytes")
	})
	getRing := sync.OnceValue(func() *Ring { return buildRing(b, policy, partitionCount, before) })
	reweighted := slices.Clone(before)
	for index := range devicesPerNode {
		reweighted[index].Weight *= 2
	}
	for _, change := range []struct {
		name  string
		after []Member
	}{
		{"add-node", createMembers(nodeCount+1, devicesPerNode, zoneCount)},
		{"remove-node", before[devicesPerNode:]},
		{"remove-device", before[1:]},
		{"double-weight", reweighted},
		{"add-80-nodes", createMembers(nodeCount+80, devicesPerNode, zoneCount)},
		{"remove-80-nodes", before[80*devicesPerNode:]},
	} {
		b.Run(change.name, func(b *testing.B) {
			r := getRing()
			var moves []Move
			for b.Loop() {
				moves = planMoves(b, r, change.after)
			}
			summary := Summarize(r, moves)
			reportImbalance(b, summary, change.after)
			b.ReportMetric(measureMovement(summary, before, change.after), "moved/minimum")
			var delta []byte
			for _, move := range moves {
				delta, _ = (&Change{move.Index, r.Placement(move.Index).Current, move.Target}).MarshalMsg(delta)
			}
			b.ReportMetric(float64(len(delta)), "delta-bytes")
		})
	}
}

func BenchmarkPlacement(b *testing.B) {
	r := buildRing(b, Hot, 1<<16, createMembers(240, 1, 1))
	for index := 0; b.Loop(); index++ {
		r.Placement(index * 40503 % (1 << 16))
	}
}
