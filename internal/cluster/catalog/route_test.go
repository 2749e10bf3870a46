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
