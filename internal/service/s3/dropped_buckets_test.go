package s3

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object"
)

func TestRequestOutlivesDroppedBucket(t *testing.T) {
	restored, dropped := catalogtest.NewMap(catalogtest.Options{}), &catalog.Bucket{ID: 1000, Tenant: 1000, Name: "dropped"}
	a := authorizer{requester: &requester{credential: anonymousCredential}, bucket: dropped}
	checkEqual(t, "code", object.GetCode(a.checkCatalog(restored)), object.CodeNoSuchBucket)
	checkEqual(t, "quotas", quotaChecker{target: &target{bucket: dropped}}.listQuotas(restored), [2]catalog.Quota{})
}
