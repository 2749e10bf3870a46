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
		d.Administer(controlapi.AdminChange{SuspendTenant: tenant}, expected)
	}
}

func TestInvalidKeyPropertiesAreRefused(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	for _, properties := range []catalog.AccessKey{
		{Label: strings.Repeat("x", 129)}, {Label: "a\nb"}, {Label: "\xff"}, {CreatedAt: 2, ExpiresAt: 2}, {ExpiresAt: -1},
	} {
		d.Administer(makeKeyCreation(properties), rpc.CodeInvalid)
	}
}

func TestSuspensionIsRestrictingAndSurvivesRestart(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	d.Administer(controlapi.AdminChange{SuspendTenant: 2}, rpc.CodeNotFound)
	result := d.Administer(controlapi.AdminChange{SuspendTenant: 1}, 0)
	d.Restart()
	if tenant := d.Map().FindTenant(1); !result.IsRestricting || !tenant.IsSuspended || tenant.Revision != result.Revision {
		t.Fatalf("result=%+v tenant=%+v, expected a restricting suspension", result, tenant)
	}
}
