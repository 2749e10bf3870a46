package s3

import (
	"strings"
	"sync"
	"sync/atomic"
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

func testDeniedRequestsTakeNoTokens(f *fixture) {
	stranger := f.withNewTenant("stranger")
	f.send("PUT", "/private", "content").expect("200")
	f.send("PUT", "/shared", "content", "x-amz-acl: authenticated-read").expect("200")
	f.setBucketQuota(catalog.Quota{MaxRequestsPerSecond: 1})
	var tasks sync.WaitGroup
	for range 20 {
		tasks.Go(func() { stranger.send("GET", "/private", "").expect(denied) })
	}
	tasks.Wait()
	var refusalCount atomic.Int32
	for range 20 {
		tasks.Go(func() {
			if strings.Contains(stranger.send("GET", "/shared", "").body, "exceeds the quota") {
				refusalCount.Add(1)
			}
		})
	}
	tasks.Wait()
	if refusalCount.Load() == 0 {
		f.Error("the limit refused none of 20 permitted reads")
	}
	f.setBucketQuota(catalog.Quota{})
	f.putPolicy(`"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/other"`)
	f.setBucketQuota(catalog.Quota{MaxRequestsPerSecond: 1})
	for range 20 {
		tasks.Go(func() {
			if body := f.send("POST", "?delete", "<Delete><Object><Key>absent</Key></Object></Delete>").body; strings.Contains(body, "<DeleteResult") &&
				strings.Contains(body, "exceeds the quota") {
				f.Errorf("the limit refused an entry instead of the request: %s", body)
			}
		})
	}
	tasks.Wait()
}
