package cpuload

import "testing"

var (
	idleLoad    = sample{requestRate: 100, coreCount: 0.05}
	archiveLoad = sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.1}
)

func TestPolicyFollowsTheLoad(t *testing.T) {
	type phase struct {
		load                             sample
		sampleCount, expectedPollerCount int
	}
	for name, phases := range map[string][]phase{
		"few requests": {{idleLoad, 100, 0}},
		"archive":      {{archiveLoad, 1, 0}, {archiveLoad, 2, 1}, {archiveLoad, 100, 1}, {idleLoad, 1, 0}, {idleLoad, 100, 0}},
		"CPU demand": {
			{archiveLoad, 4, 1}, {sample{requestRate: 3000, coreCount: 1.8}, 1, 3}, {sample{requestRate: 3000, coreCount: 30}, 1, 7},
			{archiveLoad, stableSampleCount - 1, 7}, {archiveLoad, 1, 1},
		},
		"blocking system calls": {
			{archiveLoad, 4, 1}, {sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.9}, 2, 4},
			{sample{requestRate: 3000, coreCount: 0.5, suspendedShare: 0.5}, 100, 4}, {archiveLoad, stableSampleCount, 1},
		},
		"new clients": {
			{archiveLoad, 100, 1}, {sample{requestRate: 9000, coreCount: 0.5}, 1, 0}, {sample{requestRate: 9000, coreCount: 0.5}, 5, 1},
		},
		"large transfers": {
			{archiveLoad, 4, 1}, {sample{requestRate: 3000, coreCount: 1, bulkByteRate: 100 << 20}, 1, 0},
			{archiveLoad, minBackoffSampleCount, 0}, {archiveLoad, 1, 1},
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

func TestPolicyRarelyBatchesForClientsThatItSlows(t *testing.T) {
	const sampleCount = 1000
	p, batchingCount := policy{maxPollerCount: 3}, 0
	for range sampleCount {
		load := sample{requestRate: 6000, coreCount: 0.5}
		if p.pollerCount > 0 {
			load.requestRate /= 2
			batchingCount++
		}
		p.choosePollerCount(load)
	}
	if batchingCount == 0 || batchingCount > sampleCount/20 {
		t.Errorf("batching_count=%d of sample_count=%d, expected 1 to 5%%", batchingCount, sampleCount)
	}
}
