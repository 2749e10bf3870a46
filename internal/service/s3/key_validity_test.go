package s3

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

const suspended = "403 AccountProblem"

func testKeyExpiry(f *fixture) {
	expiresAt := time.Now().Add(3 * time.Second)
	expiring := f.withNewKey(catalog.AccessKey{Label: "vendor", ExpiresAt: expiresAt.UnixMilli()})
	f.withNewKey(catalog.AccessKey{ExpiresAt: expiresAt.Add(time.Hour).UnixMilli()}).send("PUT", "/key", "content").expect("200")
	stored := f.dependencies.Catalog.Current().FindAccessKey(expiring.key.ID)
	checkEqual(f, "label", stored.Label, "vendor")
	checkEqual(f, "creation time is recent", time.Since(time.UnixMilli(stored.CreatedAt)).Abs() < time.Minute, true)
	time.Sleep(time.Until(expiresAt))
	expiring.send("GET", "/key", "").expect(revoked, "expired")
	expiring.withBucket("").send("GET", "", "").expect(revoked, "expired")
}

func testTenantSuspension(f *fixture) {
	other, stale, upload := f.withNewTenant("other"), f.withStaleGateway(), f.startUpload("/key", 1)
	f.administer(controlapi.AdminChange{SuspendTenant: f.key.Tenant})
	upload.write("x")
	upload.readReply().expect(suspended)
	stale.send("GET", "?location", "").expect(suspended)
	f.send("GET", "/key", "").expect(suspended)
	f.send("PUT", "-new", "").expect(suspended)
	other.withBucket("").send("GET", "", "").expect("200")

	stale = f.withStaleGateway()
	f.administer(controlapi.AdminChange{ResumeTenant: f.key.Tenant})
	stale.send("GET", "?location", "").expect("503 ServiceUnavailable")
	f.checkBucketEmpty()
}
