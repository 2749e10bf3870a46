package cpuload

import "testing"

func TestPolicyFollowsTheLoad(t *testing.T) {
	type phase struct {
		load        sample
		sampleCount int
		expected    *timing
	}
	archive := sample{requestRate: 3000, clientRate: 480, coreCount: 0.5, suspendedShare: 0.1, activeClientCount: 2}
	started := phase{archive, startSampleCount, economicalTiming}
	makeClosedLoop := func(clientRate, clientCount float64) sample {
		return sample{requestRate: 10000, closedLoopRate: 10000, clientRate: clientRate, coreCount: 0.8, activeClientCount: clientCount}
	}
	for name, phases := range map[string][]phase{
		"request rate": {
			{sample{requestRate: 1300}, 100, nil}, {archive, startSampleCount - 1, nil}, {archive, 1, economicalTiming},
			{sample{requestRate: 1300}, 100, lightTiming}, {sample{requestRate: 100}, 1, nil},
		},
		"CPU demand": {
			started, {sample{requestRate: 9000, coreCount: 0.8}, 1, busyTiming}, {sample{requestRate: 9000, coreCount: 1.3}, 1, saturatedTiming},
			{sample{requestRate: 9000, coreCount: 1.8}, 1, nil}, started,
		},
		"latency of the clients": {
			started, {sample{requestRate: 3000, clientRate: 480, coreCount: 0.5, activeClientCount: 4}, 1, lightTiming},
			{archive, 1, economicalTiming},
		},
		"blocking system calls": {
			started, {sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.9}, 1, nil}, {archive, retrySampleCount, nil}, started,
		},
		"slow disks":      {started, {sample{requestRate: 3000, coreCount: 0.5, activeClientCount: 40}, 100, lightTiming}},
		"large transfers": {started, {sample{requestRate: 3000, coreCount: 1, bulkByteRate: 100 << 20}, 1, nil}, started},
		"repair":          {started, {sample{requestRate: 3000, coreCount: 0.8, repairItemRate: 5000}, 1, nil}, started},
		"repair in a closed loop": {
			started, {sample{requestRate: 3000, closedLoopRate: 2000, activeClientCount: 10, coreCount: 0.8, repairItemRate: 5000}, 100, busyTiming},
		},
		"uncached reads": {
			started, {sample{requestRate: 3000, coreCount: 0.8, uncachedReadRate: 1200}, 100, busyTiming},
			{sample{requestRate: 3000, coreCount: 0.8, uncachedReadRate: 1500}, 1, nil}, started,
		},
		"share of the closed loop": {
			started, {sample{requestRate: 3000, closedLoopRate: 1000}, 100, lightTiming}, {sample{requestRate: 3000, closedLoopRate: 2000}, 1, nil},
		},
		"clients of the closed loop": {
			{makeClosedLoop(2000, 2), 100, nil}, {makeClosedLoop(2000, 9), startSampleCount, busyTiming}, {makeClosedLoop(2000, 20), 1, nil},
		},
		"a light closed loop keeps the short sleep": {
			{sample{requestRate: 5000, closedLoopRate: 5000, clientRate: 900, coreCount: 0.5, activeClientCount: 6}, startSampleCount, busyTiming},
		},
		"closed loop on one gateway": {{makeClosedLoop(8000, 9), 100, nil}},
	} {
		var p policy
		for index, current := range phases {
			var chosen *timing
			for range current.sampleCount {
				chosen = current.load.chooseTiming(p.chooseState(current.load))
			}
			if chosen != current.expected {
				t.Errorf("%s: phase_index=%d timing=%+v, expected %+v", name, index, chosen, current.expected)
			}
		}
	}
}
