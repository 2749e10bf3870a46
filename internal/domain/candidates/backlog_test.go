package candidates

import "testing"

func TestBacklogOfQueueRisesFromAQuarterOfItsLimit(t *testing.T) {
	for size, expected := range map[int]float64{0: 0, maxQueueSize / 4: 0, maxQueueSize * 5 / 8: 0.5, maxQueueSize + 100: 1} {
		if actual := (&nameQueue{size: size}).measureBacklog(); actual != expected {
			t.Errorf("size=%d has backlog=%v, expected %v", size, actual, expected)
		}
	}
}
