package s3

import (
	"encoding/xml"
	"fmt"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const quotaExceeded = "403 QuotaExceeded"

func (f *fixture) setBucketQuota(quota catalog.Quota) {
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Bucket: f.findBucketID(), Quota: quota}})
}

func (f *fixture) checkUsage(expected listing.Usage) {
	f.Helper()
	var actual listing.Usage
	testutil.RequireNoError(f, xml.Unmarshal([]byte(f.send("GET", "?usage", "").expect("200").body), &actual))
	checkEqual(f, "usage", fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
}

func testQuotas(f *fixture) {
	f.setBucketQuota(catalog.Quota{MaxByteCount: 10})
	for range 5 {
		f.send("PUT", "/a", "1234").expect("200")
	}
	f.send("PUT", "/b", "1234").expect("200")
	f.send("PUT", "/c", "123").expect(quotaExceeded)
	f.send("PUT", "/c", "", copySourceHeader+": quotas/a").expect(quotaExceeded)
	unsized := f.sendHeaders("PUT", "/c", "Transfer-Encoding: chunked")
	unsized.write("3\r\n123\r\n0\r\n\r\n")
	unsized.readReply().expect(quotaExceeded)
	f.send("PUT", "/d", "1").expect("200")
	f.send("GET", "?usage", "").expect("200", "<ObjectCount>3</ObjectCount><ByteCount>9</ByteCount>", "<MaxByteCount>10<")
	for _, filter := range []string{"prefix=a", "Prefix=a", "delimiter=%2F", "start-after=a", "storage-class=STANDARD"} {
		f.send("GET", "?usage&"+filter, "").expect("400 InvalidArgument")
		f.withBucket("").send("GET", "?usage&"+filter, "").expect("400 InvalidArgument")
	}
	f.send("GET", "?usage&prefix=&x-id=Usage", "").expect("200", "<ObjectCount>3<")

	second := f.withBucket("quotas-2")
	second.send("PUT", "", "").expect("200")
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: f.key.Tenant, Quota: catalog.Quota{MaxObjectCount: 4}}})
	second.send("PUT", "/a", "1234").expect("200")
	second.send("PUT", "/b", "").expect(quotaExceeded)
	checkEqual(f, "byte counts", f.withBucket("").send("GET", "?usage", "").joinElements("ByteCount"), "13 9 4")
}

func testQuotaCountsVersions(f *fixture) {
	// More than 16 versions move the oldest to a page.
	const versionCount = 20
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	f.setBucketQuota(catalog.Quota{MaxByteCount: 3 * versionCount})
	var versions []string
	for range versionCount {
		versions = append(versions, f.send("PUT", "/key", "123").expect("200").header.Get(versionIDHeader))
	}
	f.send("PUT", "/key", "1").expect(quotaExceeded)
	f.checkUsage(listing.Usage{ObjectCount: 1, ByteCount: 3, NoncurrentCount: 19, NoncurrentByteCount: 57})
	versions = append(versions, f.send("DELETE", "/key", "").expect("204").header.Get(versionIDHeader))
	f.setBucketQuota(catalog.Quota{MaxObjectCount: versionCount})
	f.send("PUT", "/key", "").expect(quotaExceeded)
	for index, version := range versions {
		remainingCount := int64(versionCount - index)
		f.checkUsage(listing.Usage{NoncurrentCount: remainingCount + 1, NoncurrentByteCount: 3 * remainingCount})
		f.send("DELETE", "/key?versionId="+version, "").expect("204")
	}
	f.checkUsage(listing.Usage{})
}

func testQuotaCountsParts(f *fixture) {
	f.setBucketQuota(catalog.Quota{MaxByteCount: 10, MaxObjectCount: 3})
	f.send("PUT", "/source", "12").expect("200")
	source := copySourceHeader + ": " + f.bucket + "/source"
	completed, aborted := f.createUpload("/key"), f.createUpload("/key")
	f.send("POST", "/other?uploads", "").expect(quotaExceeded)
	f.send("PUT", aborted+"&partNumber=1", "", source).expect("200")
	f.send("PUT", completed+"&partNumber=1", "old").expect("200")
	f.send("PUT", completed+"&partNumber=1", "bad", "x-amz-checksum-crc32: AAAAAA==").expect("400 BadDigest")
	parts := formatPartList(f.send("PUT", completed+"&partNumber=1", "new").expect("200").header.Get("etag"))
	f.send("PUT", aborted+"&partNumber=2", "1").expect(quotaExceeded)
	f.send("PUT", aborted+"&partNumber=2", "", source).expect(quotaExceeded)
	f.checkUsage(listing.Usage{ObjectCount: 1, ByteCount: 2, UploadCount: 2, PartByteCount: 8})
	f.send("POST", completed, parts).expect("200")
	f.checkUsage(listing.Usage{ObjectCount: 2, ByteCount: 5, UploadCount: 1, PartByteCount: 2})
	f.send("DELETE", aborted, "").expect("204")
	f.checkUsage(listing.Usage{ObjectCount: 2, ByteCount: 5})
}

func testQuotaErrorHidesUsage(f *fixture) {
	guest := f.withNewTenant("guest")
	f.putPolicy(formatObjectStatement("Allow", "PutObject", ""))
	f.send("PUT", "/key", "1234").expect("200")
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: f.key.Tenant, Quota: catalog.Quota{MaxByteCount: 5}}})
	guest.send("GET", "?usage", "").expect(denied)
	message := guest.send("PUT", "/other", "12").expect(quotaExceeded).joinElements("Message")
	// The XML writer escapes quotes as character references.
	if figures := strings.ReplaceAll(message, "&#34;", ""); strings.ContainsAny(figures, "0123456789") {
		f.Errorf("message=%q, expected no usage or limit", message)
	}
}

type failingUsageListings struct {
	Listings
	bucket catalog.BucketID
	code   rpc.Code
}

func (l failingUsageListings) GetUsage(bucket catalog.BucketID) (listing.Usage, error) {
	if bucket == l.bucket {
		return listing.Usage{}, fmt.Errorf("get usage: %w", rpc.Errorf(l.code, "injected failure"))
	}
	return l.Listings.GetUsage(bucket)
}

func testUsageFailures(f *fixture) {
	other, listings := f.withBucket(f.bucket+"-other"), f.dependencies.Listings
	other.send("PUT", "", "").expect("200")
	f.send("PUT", "/key", "content").expect("200")
	f.checkUsage(listing.Usage{ObjectCount: 1, ByteCount: 7})
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: f.key.Tenant, Quota: catalog.Quota{MaxByteCount: 5}}})
	for code, expected := range map[rpc.Code]string{rpc.CodeNotFound: quotaExceeded, rpc.CodeUnavailable: "503 ServiceUnavailable"} {
		f.dependencies.Listings = failingUsageListings{listings, other.findBucketID(), code}
		f.startServer(ServerOptions{})
		for range 2 {
			f.send("PUT", "/added", "x").expect(expected)
		}
	}
}
