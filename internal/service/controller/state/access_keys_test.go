package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestBucketChangeNeedsCurrentAuthorization(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	tenant := d.CreateTenant("studio")
	change := &controlapi.BucketChange{
		Create: &controlapi.BucketCreation{Tenant: tenant, Name: "photos"}, Access: catalog.Access{Tenant: tenant, Revision: d.Map().Revision},
	}
	d.Administer(controlapi.AdminChange{RevokeAccessKey: "studio"}, 0)
	d.Execute(state.Command{ChangeBucket: change}, rpc.CodeStaleMap)
	change.Access.Revision = d.Map().Revision
	d.Execute(state.Command{ChangeBucket: change}, 0)
}

func TestContradictoryKeyScopesAreRefused(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	tenant := d.CreateTenant("studio")
	buckets := []catalog.BucketID{d.CreateBucket(tenant, "photos")}
	for _, key := range []catalog.AccessKey{
		{IsRoot: true, Buckets: buckets}, {IsReadOnly: true, IsAppendOnly: true}, {Prefixes: []string{"a/"}}, {MayBypassLocks: true},
		{Buckets: buckets, Prefixes: []string{""}}, {Buckets: buckets, Prefixes: []string{"a/"}, MayConfigure: true},
		{Buckets: buckets, IsAppendOnly: true, MayBypassLocks: true},
	} {
		key.ID, key.Secret, key.Tenant = "second", "test-secret", tenant
		d.Administer(controlapi.AdminChange{CreateAccessKey: &key}, rpc.CodeInvalid)
	}
}
