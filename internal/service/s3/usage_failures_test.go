package s3

import (
	"fmt"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/transport/rpc"
)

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
