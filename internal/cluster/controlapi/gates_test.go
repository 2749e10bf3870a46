package controlapi

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

func TestEachFieldThatAReleaseLacksIsGated(t *testing.T) {
	const version5Fields = "Ticket ID AuthorityProof Initialize ChangeMembership ChangeSettings RevokeIdentity CreateTenant CreateAccessKey " +
		"RevokeAccessKey SetQuota AbortMoves ResumeMoves PauseRemovals ResumeRemovals ResetBreaker OrderPurge CancelPurge " +
		"StepClusterTime OrderRebuild RootKeyID SuspendTenant ResumeTenant DeclareLost PutTarget RemoveTarget ChangeImport " +
		"ConfirmBuckets RecoverBucket ReplacedQuota ReplacedTarget"
	for field := range reflect.TypeFor[AdminChange]().Fields() {
		var change AdminChange
		setNonzero(reflect.ValueOf(&change).Elem().FieldByIndex(field.Index))
		if err := change.CheckGates(rpc.ClusterVersion5); (err == nil) != slices.Contains(strings.Fields(version5Fields), field.Name) {
			t.Errorf("field=%s at cluster_version=5: error=%v", field.Name, err)
		}
	}
}

func TestRepairShareIsGated(t *testing.T) {
	change := AdminChange{ChangeSettings: []string{"move-limit=1", "repair-share-percent=100"}}
	if err, laterErr := change.CheckGates(rpc.ClusterVersion5), change.CheckGates(rpc.ClusterVersion6); err == nil || laterErr != nil {
		t.Errorf("error=%v later_error=%v, expected a refusal only at cluster_version=5", err, laterErr)
	}
}

func TestClientSendsNoChangeThatTheLeaderWouldMisread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, changeCount := rpc.NewMux(), 0
		GetStatusMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*Status, error) {
			return &Status{Revision: 1, ClusterVersion: uint8(rpc.ClusterVersion5)}, nil
		})
		AdministerMethod.Handle(mux, func(rpc.Peer, *AdminChange) (*ChangeReply, error) {
			changeCount++
			return new(ChangeReply), nil
		})
		client := NewClient(sched.System{}, muxTransport{caller: rpc.Peer{Role: rpc.RoleAdmin}, muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}}, 1)
		_, err := client.Administer(AdminChange{ChangeSettings: []string{catalog.AcceptedRestoreSetting + "=1"}})
		if rpc.GetCode(err) != rpc.CodeConflict || changeCount != 0 {
			t.Errorf("error=%v change_count=%d, expected a refusal before the call", err, changeCount)
		}
		if _, err := client.Administer(AdminChange{ChangeSettings: []string{"move-limit=1"}}); err != nil || changeCount != 1 {
			t.Errorf("error=%v change_count=%d, expected one change", err, changeCount)
		}
	})
}

func setNonzero(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
	case kind == reflect.String:
		value.SetString("x")
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanInt() || value.CanUint():
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
}
