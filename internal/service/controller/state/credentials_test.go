package state_test

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func makeKeyCreation(properties catalog.AccessKey) controlapi.AdminChange {
	generated := controlapi.GenerateAccessKey(0)
	properties.ID, properties.Secret, properties.Tenant = generated.ID, generated.Secret, max(1, properties.Tenant)
	return controlapi.AdminChange{CreateAccessKey: &properties}
}

func TestCredentialChangesNeedTheirClusterVersion(t *testing.T) {
	t.Parallel()
	for clusterVersion, expected := range map[rpc.ClusterVersion]rpc.Code{rpc.ClusterVersion3: rpc.CodeConflict, rpc.ClusterVersion4: 0} {
		d := statetest.NewDriver(t, 5, 8)
		d.State = state.New()
		d.Execute(state.Command{
			ReferenceTime: statetest.StartTime, ActivateVersion: uint8(clusterVersion),
			Initialize: &state.Initialization{Spec: statetest.MakeClusterSpec(5, 8), ClusterID: "test"},
		}, 0)
		tenant := d.CreateTenant("first")
		d.Administer(makeKeyCreation(catalog.AccessKey{Label: "vendor"}), expected)
		d.Administer(makeKeyCreation(catalog.AccessKey{ExpiresAt: 1}), expected)
		d.Administer(makeKeyCreation(catalog.AccessKey{WebIdentity: makeWebIdentity("https://idp.test")}), expected)
		d.Administer(requestAsRoot(createRootKey(d), makeKeyCreation(catalog.AccessKey{})), expected)
		d.Administer(controlapi.AdminChange{SuspendTenant: tenant}, expected)
	}
}

func TestInvalidKeyPropertiesAreRefused(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	for _, properties := range []catalog.AccessKey{
		{Label: strings.Repeat("x", 129)}, {Label: "a\nb"}, {Label: "\xff"}, {CreatedAt: 2, ExpiresAt: 2}, {ExpiresAt: -1},
		{WebIdentity: &catalog.WebIdentity{Issuer: "https://idp.test"}}, {WebIdentity: makeWebIdentity("http://idp.test")},
		{WebIdentity: makeWebIdentity("https://idp.test"), IsRoot: true},
	} {
		d.Administer(makeKeyCreation(properties), rpc.CodeInvalid)
	}
}

func TestSuspensionIsRestrictingAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.Administer(controlapi.AdminChange{SuspendTenant: 2}, rpc.CodeNotFound)
	result := d.Administer(controlapi.AdminChange{SuspendTenant: 1}, 0)
	d.Restart()
	if tenant := d.Map().FindTenant(1); !result.IsRestricting || !tenant.IsSuspended || tenant.Revision != result.Revision {
		t.Fatalf("result=%+v tenant=%+v, expected a restricting suspension", result, tenant)
	}
}

func makeWebIdentity(issuer string) *catalog.WebIdentity {
	return &catalog.WebIdentity{Issuer: issuer, Audience: "ringstore", Subject: "*"}
}

func createRootKey(d *statetest.Driver) string {
	creation := makeKeyCreation(catalog.AccessKey{IsRoot: true})
	d.Administer(creation, 0)
	return creation.CreateAccessKey.ID
}

func requestAsRoot(rootKeyID string, change controlapi.AdminChange) controlapi.AdminChange {
	change.RootKeyID = rootKeyID
	return change
}

func TestRootKeyIsAuthorizedAtCommit(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	root, creation := createRootKey(d), makeKeyCreation(catalog.AccessKey{})
	d.Administer(requestAsRoot(root, creation), 0)
	for _, properties := range []catalog.AccessKey{
		{Tenant: d.CreateTenant("second")}, {IsRoot: true}, {ExpiresAt: 1}, {WebIdentity: makeWebIdentity("https://idp.test")},
	} {
		d.Administer(requestAsRoot(root, makeKeyCreation(properties)), rpc.CodeForbidden)
	}
	d.Administer(requestAsRoot(root, controlapi.AdminChange{SuspendTenant: 1}), rpc.CodeInvalid)
	d.Administer(requestAsRoot(creation.CreateAccessKey.ID, makeKeyCreation(catalog.AccessKey{})), rpc.CodeForbidden)
	d.Administer(controlapi.AdminChange{SuspendTenant: 1}, 0)
	d.Administer(requestAsRoot(root, makeKeyCreation(catalog.AccessKey{})), rpc.CodeForbidden)
	d.Administer(controlapi.AdminChange{ResumeTenant: 1}, 0)
	d.Administer(controlapi.AdminChange{RevokeAccessKey: root}, 0)
	d.Administer(requestAsRoot(root, makeKeyCreation(catalog.AccessKey{})), rpc.CodeForbidden)
}
