package s3

import (
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
)

func testRequestLimit(f *fixture) {
	stranger := f.withNewTenant("stranger")
	f.setBucketQuota(catalog.Quota{MaxRequestsPerSecond: 1})
	for range 10 {
		stranger.send("GET", "", "").expect("403 AccessDenied")
	}
	f.send("GET", "", "").expect("200")
	for requestCount := 0; !strings.Contains(f.send("GET", "", "").body, "exceeds the quota"); requestCount++ {
		if requestCount == 50 {
			f.Fatalf("request_count=%d had no refusal", requestCount)
		}
	}
	f.setBucketQuota(catalog.Quota{})
	f.send("GET", "", "").expect("200")
}

func testBandwidthLimit(f *fixture) {
	f.setBucketQuota(catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond})
	content, startedAt := strings.Repeat("0123456789", catalog.MinBytesPerSecond*3/20), time.Now()
	f.send("PUT", "/key", content).expect("200")
	checkEqual(f, "body", f.send("GET", "/key", "").expect("200").body, content)
	// The tokens of 3 s include a burst of 1 s, and a second one if a reservation times out.
	if elapsed := time.Since(startedAt); elapsed < 750*time.Millisecond {
		f.Errorf("elapsed=%v, expected at least 750ms", elapsed)
	}
}
