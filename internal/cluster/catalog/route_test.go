package catalog_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestGuestAccessOlderThanOwnerChangeIsRefused(t *testing.T) {
	m, owner := catalogtest.AddTenant(catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), "owner")
	// The bucket keeps its revision, so only its owner has changed since the guest's access.
	m.FindBucket(catalogtest.HotBucket).Tenant = owner
	err := m.CheckKey(catalog.Route{}, catalog.MakeObjectKey(catalogtest.HotBucket, "key"), catalog.Access{Revision: m.Revision - 1})
	if rpc.GetCode(err) != rpc.CodeStaleMap {
		t.Errorf("error=%v, expected CodeStaleMap", err)
	}
}

func TestChangeOfAnotherTenantOrBucketVoidsOnlyTheAccessOfACopyFromIt(t *testing.T) {
	m, _ := catalogtest.AddTenant(catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), "other")
	source := &catalog.Bucket{ID: m.GetHighestBucketID() + 1, Name: "source", Tenant: catalogtest.Tenant, Revision: m.Revision + 1}
	m = catalogtest.Apply(m, catalog.Delta{Buckets: []*catalog.Bucket{source}})
	for access, expected := range map[catalog.Access]rpc.Code{
		{Tenant: catalogtest.Tenant, Revision: m.Revision - 2}:                          0,
		{Tenant: catalogtest.Tenant, Revision: m.Revision - 1, SourceBucket: source.ID}: rpc.CodeStaleMap,
		{Tenant: catalogtest.Tenant, Revision: m.Revision, SourceBucket: source.ID}:     0,
	} {
		var decoded catalog.Access
		testutil.MustSucceed(decoded.UnmarshalMsg(testutil.MustSucceed(access.MarshalMsg(nil))))
		if err := m.CheckKey(catalog.Route{}, catalog.MakeObjectKey(catalogtest.HotBucket, "key"), decoded); rpc.GetCode(err) != expected {
			t.Errorf("access=%+v: error=%v, expected code=%v", access, err, expected)
		}
	}
}
