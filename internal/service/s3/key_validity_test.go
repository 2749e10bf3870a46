package s3

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const suspended = "403 AccountProblem"

// withExpiringKey extends the key's lifetime until its creation precedes its expiry, as the controllers require.
func (f *fixture) withExpiringKey(label string) (_ *fixture, expiresAt time.Time) {
	key := controlapi.GenerateAccessKey(f.key.Tenant)
	for lifetime := 3 * time.Second; ; lifetime *= 4 {
		expiresAt = time.Now().Add(lifetime)
		key.Label, key.ExpiresAt = label, expiresAt.UnixMilli()
		_, err := f.cluster.Admin.Administer(controlapi.AdminChange{CreateAccessKey: new(key)})
		if rpc.GetCode(err) != rpc.CodeInvalid || lifetime > time.Minute {
			testutil.RequireNoError(f, cmp.Or(err, f.dependencies.Catalog.Sync()))
			return f.withKey(key), expiresAt
		}
	}
}

func testKeyExpiry(f *fixture) {
	expiring, expiresAt := f.withExpiringKey("vendor")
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
