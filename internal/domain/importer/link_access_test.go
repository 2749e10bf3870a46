package importer

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state/statetest"
)

func TestSenderLosesAuthorizationWithItsKeyPolicyOrTenant(t *testing.T) {
	const accessKeyID, tenant = "sender", 1
	for name, restrictAccess := range map[string]func(*statetest.Driver, *changesRequest){
		"revoked key": func(d *statetest.Driver, _ *changesRequest) {
			d.Administer(controlapi.AdminChange{RevokeAccessKey: accessKeyID}, 0)
		},
		"suspended tenant": func(d *statetest.Driver, _ *changesRequest) {
			d.Administer(controlapi.AdminChange{SuspendTenant: tenant}, 0)
		},
		"older bucket revision": func(_ *statetest.Driver, request *changesRequest) { request.BucketRevision-- },
		"absent bucket":         func(_ *statetest.Driver, request *changesRequest) { request.Bucket++ },
	} {
		t.Run(name, func(t *testing.T) {
			d := statetest.NewDriver(t, 5, 4)
			bucket := d.CreateBucket(tenant, "replica")
			d.Administer(controlapi.AdminChange{CreateAccessKey: &catalog.AccessKey{ID: accessKeyID, Secret: "test-secret", Tenant: tenant}}, 0)
			request := &changesRequest{Bucket: bucket, AccessKeyID: accessKeyID, BucketRevision: d.Map().FindBucket(bucket).Revision}
			if access, err := (senderAuthorizer{request}).Authorize(d.Map()); err != nil || access.Tenant != tenant {
				t.Fatalf("access=%+v error=%v, expected the access of tenant=%d", access, err, tenant)
			}
			restrictAccess(d, request)
			if _, err := (senderAuthorizer{request}).Authorize(d.Map()); object.GetCode(err) != object.CodeImportFenced {
				t.Errorf("error=%v, expected code=%s", err, object.CodeImportFenced)
			}
		})
	}
}
