package http1

import (
	"testing"
	"time"
)

func TestAgeOfRequestBehindEarlierOutput(t *testing.T) {
	type sample struct{ second, acknowledgedBytes, pausedSeconds int }
	const waitDuration, maxGap = 60 * time.Second, 25 * time.Second
	for name, test := range map[string]struct {
		samples         []sample
		expectedSeconds int
	}{
		"no output":                  {nil, 60},
		"steady output":              {[]sample{{1, 0, 0}, {20, 1, 0}, {40, 2, 0}, {58, 3, 0}, {60, 4, 0}}, 2},
		"late first byte":            {[]sample{{30, 0, 0}, {50, 1, 0}, {60, 2, 0}}, 30},
		"gap in the output":          {[]sample{{0, 0, 0}, {10, 1, 0}, {40, 2, 0}, {59, 3, 0}, {60, 4, 0}}, 40},
		"unacknowledged output":      {[]sample{{0, 0, 0}, {20, 1, 0}, {40, 2, 0}, {59, 2, 0}, {60, 2, 0}}, 40},
		"pauses during the output":   {[]sample{{0, 0, 5}, {20, 1, 20}, {40, 2, 35}, {59, 3, 35}, {60, 4, 35}}, 31},
		"output before the request":  {[]sample{{-30, 0, 0}, {-10, 1, 15}, {-1, 2, 15}}, 60},
		"late acknowledgment sample": {[]sample{{-1, 0, 0}, {59, 1, 0}, {60, 2, 0}}, 59},
	} {
		var progress outputProgress
		arrivedAt := time.Unix(1e9, 0)
		for _, s := range test.samples {
			takenAt := arrivedAt.Add(time.Duration(s.second) * time.Second)
			progress.addSample(outputSample{takenAt, int64(s.acknowledgedBytes), time.Duration(s.pausedSeconds) * time.Second}, maxGap)
		}
		age := progress.computeRequestAge(waitDuration, arrivedAt.Add(waitDuration), progress.latest.pausedDuration)
		if expected := time.Duration(test.expectedSeconds) * time.Second; age != expected {
			t.Errorf("%s: age=%v, expected %v", name, age, expected)
		}
	}
}
