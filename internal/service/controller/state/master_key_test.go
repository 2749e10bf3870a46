package state_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRotationSealsEverySecretInBatches(t *testing.T) {
	t.Parallel()
	d, recoveryKey := statetest.NewDriver(t, 5, 4), new(keyring.RecoveryKey)
	d.CreateTenant("second")
	d.CreateTenant("third")
	backup, key := d.Snapshot().Encode(), recoveryKey.DeriveMasterKey(2)
	outdated, rotation := state.PlanRotation(d.Map(), recoveryKey.DeriveMasterKey(1), 2), state.PlanRotation(d.Map(), key, 2)
	d.Administer(controlapi.AdminChange{RevokeAccessKey: "first"}, 0)
	d.Execute(state.Command{Rotate: rotation}, 0)
	d.Execute(state.Command{Rotate: state.PlanRotation(d.Map(), key, 2)}, 0)
	d.Execute(state.Command{Rotate: outdated}, rpc.CodeConflict)
	if remaining := state.PlanRotation(d.Map(), key, 2); remaining != nil || d.Map().FindAccessKey("first") != nil {
		t.Errorf("remaining=%+v first=%+v, expected neither", remaining, d.Map().FindAccessKey("first"))
	}
	for _, encoded := range [][]byte{d.Snapshot().Encode(), testutil.MustSucceed(state.SealRestore(backup, key))} {
		m := testutil.MustSucceed(state.Decode(encoded)).Map()
		secret, err := key.OpenSecret(m.FindAccessKey("third"))
		if m.MasterKey != key.ID() || secret != "test-secret" || bytes.Contains(encoded, []byte(secret)) {
			t.Errorf("master_key_id=%v secret=%q error=%v, expected %v and only sealed secrets", m.MasterKey, secret, err, key)
		}
	}
}

func TestFirstMasterKeyRestrictsEveryTenant(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	d.CreateTenant("second")
	d.Execute(state.Command{Rotate: state.PlanRotation(d.Map(), new(keyring.RecoveryKey).DeriveMasterKey(1), 1)}, 0)
	for tenant := range d.Map().AllTenants() {
		if tenant.Revision != d.Map().Revision {
			t.Errorf("tenant=%s has revision=%d, expected %d", tenant.Name, tenant.Revision, d.Map().Revision)
		}
	}
}

func TestRotationNeedsItsClusterVersion(t *testing.T) {
	t.Parallel()
	s := state.New()
	_, _, err := s.Apply(&state.Command{
		Initialize: &state.Initialization{Spec: statetest.MakeClusterSpec(5, 4)}, ActivateVersion: uint8(rpc.GateEncryption) - 1,
	})
	testutil.RequireNoError(t, err)
	_, _, err = s.Apply(&state.Command{Rotate: state.PlanRotation(s.Map(), new(keyring.RecoveryKey).DeriveMasterKey(1), 1)})
	if rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("error=%v, expected a conflict", err)
	}
}
