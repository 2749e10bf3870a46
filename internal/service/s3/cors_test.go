package s3

import (
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestCORSMatchConvertsNoPattern(t *testing.T) {
	rule := testutil.MustSucceed(decodeCORS([]byte(strings.ReplaceAll(corsConfiguration, "x-amz-", "X-Amz-"))))[0]
	headerList := strings.Repeat("x-amz-a,", 1000)
	allocationCount := testing.AllocsPerRun(10, func() {
		checkEqual(t, "matches", rule.matches("https://a.example.test", "PUT", headerList), true)
	})
	checkEqual(t, "allocates for each header", allocationCount >= 1000, false)
}
