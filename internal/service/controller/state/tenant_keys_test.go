package state_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestRevokedTenantKeyIsNotStoredAndStaysRevoked(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	root, creation := createRootKey(d), makeKeyCreation(catalog.AccessKey{})
	key := creation.CreateAccessKey
	key.ID = d.Map().MakeTenantKeyID(key.ID)
	d.Administer(requestAsRoot(root, creation), 0)
	for range 2 {
		if result := d.Administer(requestAsRoot(root, controlapi.AdminChange{RevokeAccessKey: key.ID}), 0); !result.IsRestricting {
			t.Error("the revocation returns before it is in force")
		}
	}
	if bytes.Contains(d.Snapshot().Encode(), []byte(key.ID)) {
		t.Errorf("the snapshot holds the revoked access_key=%s", key.ID)
	}
	d.Administer(creation, rpc.CodeConflict)
	d.Administer(controlapi.AdminChange{RevokeAccessKey: "T" + key.ID[1:]}, rpc.CodeNotFound)
	key.ID = (&catalog.Map{ClusterID: "other-site"}).MakeTenantKeyID(key.ID)
	d.Administer(creation, 0)
}
