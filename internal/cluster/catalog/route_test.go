package catalog_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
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

func TestChangeOfAnotherTenantVoidsOnlyTheAccessOfAnyTenant(t *testing.T) {
	m, _ := catalogtest.AddTenant(catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), "other")
	for access, expected := range map[catalog.Access]rpc.Code{
		{Tenant: catalogtest.Tenant, Revision: m.Revision - 1}: 0,
		{Tenant: catalog.AnyTenant, Revision: m.Revision - 1}:  rpc.CodeStaleMap,
		{Tenant: catalog.AnyTenant, Revision: m.Revision}:      0,
	} {
		if err := m.CheckKey(catalog.Route{}, catalog.MakeObjectKey(catalogtest.HotBucket, "key"), access); rpc.GetCode(err) != expected {
			t.Errorf("access=%+v: error=%v, expected code=%v", access, err, expected)
		}
	}
}
