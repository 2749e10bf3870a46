package cpuload

import "testing"

func TestPolicyFollowsTheLoad(t *testing.T) {
	type phase struct {
		load                             sample
		sampleCount, expectedPollerCount int
	}
	archive := sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.1}
	started := phase{archive, startSampleCount, 1}
	for name, phases := range map[string][]phase{
		"request rate": {
			{sample{requestRate: 1300}, 100, 0}, {archive, startSampleCount - 1, 0}, {archive, 1, 1},
			{sample{requestRate: 1300}, 100, 1}, {sample{requestRate: 100}, 1, 0},
		},
		"CPU demand": {
			started, {sample{requestRate: 9000, coreCount: 1.8}, 1, 3}, {sample{requestRate: 9000, coreCount: 30}, 1, 7},
			{archive, shrinkSampleCount - 1, 7}, {archive, 1, 1},
		},
		"blocking system calls": {
			started, {sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.9}, 2, 4},
			{sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.5}, 100, 4}, {archive, shrinkSampleCount, 1},
		},
		"large transfers": {started, {sample{requestRate: 3000, coreCount: 1, bulkByteRate: 100 << 20}, 1, 0}, started},
		"closed loop": {
			started, {sample{requestRate: 3000, closedLoopRate: 1000}, 100, 1}, {sample{requestRate: 3000, closedLoopRate: 2000}, 1, 0},
		},
	} {
		p := policy{maxPollerCount: 7}
		for index, current := range phases {
			for range current.sampleCount {
				p.choosePollerCount(current.load)
			}
			if p.pollerCount != current.expectedPollerCount {
				t.Errorf("%s: phase_index=%d poller_count=%d, expected %d", name, index, p.pollerCount, current.expectedPollerCount)
			}
		}
	}
}
