package http1

import "time"

// maxComparisonDuration bounds the error of compareClocks, unless maxComparisonCount comparisons in a row are delayed.
const maxComparisonDuration, maxComparisonCount = time.Millisecond, 4

// compareClocks returns the result of compare, which reads two clocks. A delay between its readings would shift that
// result by the delay, so a slow call is repeated.
func compareClocks[Result any](compare func() Result) Result {
	for count := 1; ; count++ {
		startedAt := time.Now()
		result := compare()
		if time.Since(startedAt) <= maxComparisonDuration || count == maxComparisonCount {
			return result
		}
	}
}
