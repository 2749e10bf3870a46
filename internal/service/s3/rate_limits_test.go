package s3

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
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

// exhaustBandwidth makes the gateway refuse every request that it charges to the bucket, for an hour.
func (f *fixture) exhaustBandwidth() {
	f.setBucketQuota(catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond})
	bucket, limiter := f.fetchBucket(), f.dependencies.RateLimiter
	owner := f.dependencies.Catalog.Current().FindTenant(bucket.Tenant)
	pacer, isAdmitted := limiter.AdmitRequest(owner, bucket, false)
	go func() {
		// A reservation waits for the previous one in its token bucket, which is the node's or, after a timeout, the gateway's.
		for range 3 {
			_ = pacer.WaitForBytes(3600*catalog.MinBytesPerSecond, func() error { return nil })
		}
	}()
	for ; isAdmitted; time.Sleep(time.Millisecond) {
		_, isAdmitted = limiter.AdmitRequest(owner, bucket, false)
	}
}

// testChargeFollowsLastDecision sends each request for a key on which its action is permitted, but the further permission is not,
// and for one on which both are.
func testChargeFollowsLastDecision(f *fixture) {
	const (
		bypass    = bypassHeader + ": true"
		deletion  = "<Delete><Object><Key>KEY</Key></Object></Delete>"
		retention = "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>"
	)
	f = f.withBucket(f.bucket + "-locked")
	f.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("200")
	upload, partList := f.prepareCompletion()
	_, uploadQuery, _ := strings.Cut(upload, "?")
	for _, key := range []string{"denied", "permitted"} {
		f.send("PUT", "/"+key, "content", "x-amz-tagging: state="+key).expect("200")
	}
	guest, source := f.withNewTenant("guest"), copySourceHeader+": "+f.bucket+"/KEY"
	permitsActions := `"Effect":"Allow","Action":["s3:PutObject","s3:DeleteObject","s3:PutObjectRetention"],"Resource":"BUCKET/*"`
	permitsAll := `"Effect":"Allow","Action":"s3:*","Resource":"BUCKET/permitted"`
	permitsTaggedReads := formatObjectStatement("Allow", "GetObject", `"StringEquals":{"s3:ExistingObjectTag/state":"permitted"}`)
	f.exhaustBandwidth()
	checkCharge := func(client *fixture, method, target, body string, headers ...string) {
		f.Helper()
		send := func(key string) *reply {
			replacer := strings.NewReplacer("KEY", key)
			headers := slices.Clone(headers)
			for index := range headers {
				headers[index] = replacer.Replace(headers[index])
			}
			return client.send(method, replacer.Replace(target), replacer.Replace(body), headers...)
		}
		checkEqual(f, fmt.Sprint("the code of ", method, target, headers), send("denied").joinElements("Code"), "AccessDenied")
		send("permitted").expect("503 SlowDown", "exceeds the quota")
	}
	checkCharge(f.withNewKey(catalog.AccessKey{Buckets: []catalog.BucketID{f.findBucketID()}, Prefixes: []string{"permitted"}}),
		"POST", "?delete", deletion)
	f.withNewKey(catalog.AccessKey{Buckets: []catalog.BucketID{f.findBucketID()}}).
		send("POST", "?delete", "<invalid").expect("503 SlowDown", "exceeds the quota")

	for _, statements := range [][]string{{permitsActions, permitsAll}, {permitsActions, permitsAll, permitsTaggedReads}} {
		f.setBucketQuota(catalog.Quota{})
		f.putPolicy(statements...)
		f.setBucketQuota(catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond})
		for _, headers := range [][]string{
			{"x-amz-tagging: a=b"}, {"x-amz-acl: public-read"}, {"x-amz-grant-read: id=" + guest.key.Tenant.String()}, {legalHoldHeader + ": ON"},
		} {
			checkCharge(guest, "PUT", "/KEY", "content", headers...)
			checkCharge(guest, "POST", "/KEY?uploads", "", headers...)
		}
		checkCharge(guest, "PUT", "/KEY", "content", "if-match: *")
		checkCharge(guest, "POST", "/KEY?"+uploadQuery, partList, "if-match: *")
		checkCharge(guest, "PUT", "/permitted", "", source)
		checkCharge(guest, "PUT", "/permitted?partNumber=1&"+uploadQuery, "", source)
		checkCharge(guest, "DELETE", "/KEY", "", bypass)
		checkCharge(guest, "DELETE", "/KEY", "", "x-amz-if-match-size: 7")
		checkCharge(guest, "POST", "?delete", deletion, bypass)
		checkCharge(guest, "PUT", "/KEY?retention", retention, bypass)
		// An invalid request for a permitted action counts too.
		guest.send("PUT", "/permitted", "", copySourceHeader+": invalid").expect("503 SlowDown", "exceeds the quota")
	}
}

func testRateRefusalPrecedesSharedVersionsDocument(f *fixture) {
	f.send("PUT", "/source", "content").expect("200")
	f.exhaustBandwidth()
	const sharedACL = "x-amz-acl: public-read"
	f.send("PUT", "/key", "content", sharedACL).expect("503 SlowDown", "exceeds the quota")
	f.send("POST", "/key?uploads", "", sharedACL).expect("503 SlowDown", "exceeds the quota")
	f.send("PUT", "/key", "", sharedACL, copySourceHeader+": "+f.bucket+"/source").expect("503 SlowDown", "exceeds the quota")
	checkEqual(f, "the shared-versions document", string(f.fetchBucket().Configurations[controlapi.SharedVersionsDocument]), "")
}

func testDeferredChargeIncludesDocument(f *fixture) {
	f.putPolicy(`"Effect":"Deny","Action":"s3:DeleteObject","Resource":"BUCKET/denied"`)
	f.setBucketQuota(catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond})
	padding := strings.Repeat("<Object><Key>denied</Key></Object>"+strings.Repeat(" ", 10_000), 3*catalog.MinBytesPerSecond/10_000)
	startedAt := time.Now()
	f.send("POST", "?delete", "<Delete><Object><Key>key</Key></Object>"+padding+"</Delete>").expect("200", "<Deleted>")
	// As in testBandwidthLimit.
	if elapsed := time.Since(startedAt); elapsed < 750*time.Millisecond {
		f.Errorf("elapsed=%v, expected at least 750ms", elapsed)
	}
}

func testInvalidLockDocumentsUnderPolicyAreCharged(f *fixture) {
	f = f.withBucket(f.bucket + "-locked")
	f.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("200")
	f.send("PUT", "/key", "content").expect("200")
	guest := f.withNewTenant("guest")
	f.putPolicy(`"Effect":"Allow","Action":["s3:PutObjectRetention","s3:PutObjectLegalHold"],"Resource":"BUCKET/*"`)
	f.exhaustBandwidth()
	for target, document := range map[string]string{
		"/key?retention":  "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>",
		"/key?legal-hold": "<LegalHold><Status>ON</Status></LegalHold>",
	} {
		guest.send("PUT", target, document).expect("503 SlowDown", "exceeds the quota")
		code := guest.send("PUT", target, "<invalid").joinElements("Code")
		testutil.ExpectFailure(f, "an invalid document for "+target+" escapes the rate limits under a policy", code == "MalformedXML")
	}
}
