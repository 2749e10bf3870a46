package activity

import (
	"math"
	"testing"
)

func TestEstimateQuantile(t *testing.T) {
	testCases := []struct {
		name                      string
		histogram                 Histogram
		quantile, expectedSeconds float64
	}{
		{"empty", Histogram{}, 0.5, 0},
		{"first bucket", Histogram{0: 10}, 0.5, 0.0000625},
		{"after empty buckets", Histogram{4: 10}, 0.5, 0.0015},
		{"tail", Histogram{3: 98, 10: 2}, 0.99, 0.096},
		{"above the last bound", Histogram{bucketCount - 1: 1}, 0.99, 65.536},
	}
	for _, testCase := range testCases {
		if seconds := testCase.histogram.EstimateQuantile(testCase.quantile); !(math.Abs(seconds-testCase.expectedSeconds) < 1e-9) {
			t.Errorf("%s: seconds=%v, expected %v", testCase.name, seconds, testCase.expectedSeconds)
		}
	}
}
