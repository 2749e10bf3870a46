package state_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func makeTargetChange(id catalog.TargetID, secret string) controlapi.AdminChange {
	return controlapi.AdminChange{PutTarget: &catalog.Target{
		ID: id, Name: "hook", Tenants: []catalog.TenantID{1}, Credential: &catalog.AccessKey{ID: secret[:3], Secret: secret},
		MaxBacklog: 1, BatchSize: 1,
	}}
}

func TestTargetChangesAreValidated(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	for _, invalidate := range []func(*catalog.Target){
		func(target *catalog.Target) { target.Name = "a:b" }, func(target *catalog.Target) { target.Tenants = nil },
		func(target *catalog.Target) { target.Credential = nil }, func(target *catalog.Target) { target.MaxBacklog = 0 },
		func(target *catalog.Target) { target.BatchSize = 0 }, func(target *catalog.Target) { target.BatchSize = 1001 },
	} {
		change := makeTargetChange(0, "old-address")
		invalidate(change.PutTarget)
		d.Administer(change, rpc.CodeInvalid)
	}
	d.Administer(makeTargetChange(0, "old-address"), 0)
	id := d.Map().FindTargetByName("hook").ID
	d.Administer(makeTargetChange(0, "new-address"), rpc.CodeConflict)
	d.Administer(controlapi.AdminChange{RemoveTarget: "hook"}, 0)
	d.Administer(makeTargetChange(id, "new-address"), rpc.CodeNotFound)
	d.Administer(makeTargetChange(0, "new-address"), 0)
	d.Restart()
	if m := d.Map(); !m.IsTargetRemoved(id) || m.FindTargetByName("hook").ID == id || m.IsTargetRemoved(catalog.TargetID(m.Revision+1)) {
		t.Errorf("targets=%+v, expected a new ID, and only target_id=%d removed", m.Targets, id)
	}
	if encoded := d.Map().Snapshot().WithoutSecrets().Encode(); bytes.Contains(encoded, []byte("-address")) {
		t.Error("the catalog without access keys holds the address of a target")
	}
}

func TestRotationSealsOnlyTheCurrentCredentialOfATarget(t *testing.T) {
	t.Parallel()
	d, key := statetest.NewDriver(t, 5, 4), new(keyring.RecoveryKey).DeriveMasterKey(1)
	d.Administer(makeTargetChange(0, "old-address"), 0)
	outdated := state.PlanRotation(d.Map(), key, 10)
	d.Administer(makeTargetChange(d.Map().FindTargetByName("hook").ID, "new-address"), 0)
	backup := d.Snapshot().Encode()
	d.Execute(state.Command{Rotate: outdated}, 0)
	d.Execute(state.Command{Rotate: state.PlanRotation(d.Map(), key, 10)}, 0)
	for _, encoded := range [][]byte{d.Snapshot().Encode(), testutil.MustSucceed(state.SealRestore(backup, key))} {
		secret, err := key.OpenSecret(testutil.MustSucceed(state.Decode(encoded)).Map().FindTargetByName("hook").Credential)
		if secret != "new-address" || bytes.Contains(encoded, []byte(secret)) {
			t.Errorf("secret=%q error=%v, expected only the sealed new-address", secret, err)
		}
	}
}
