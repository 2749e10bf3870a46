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
	// A leader that ignores Ticket commits the change as it is meant.
	const version3Fields = "Ticket ID AuthorityProof Initialize ChangeMembership ChangeSettings RevokeIdentity CreateTenant CreateAccessKey " +
		"RevokeAccessKey SetQuota AbortMoves ResumeMoves PauseRemovals ResumeRemovals ResetBreaker OrderPurge CancelPurge " +
		"StepClusterTime OrderRebuild"
	for version, knownFields := range map[rpc.ClusterVersion]string{
		rpc.ClusterVersion3: version3Fields,
		rpc.ClusterVersion4: version3Fields + " RootKeyID SuspendTenant ResumeTenant DeclareLost PutTarget RemoveTarget ChangeImport",
	} {
		for field := range reflect.TypeFor[AdminChange]().Fields() {
			var change AdminChange
			setNonzero(reflect.ValueOf(&change).Elem().FieldByIndex(field.Index))
			if err := change.CheckGates(version); (err == nil) != slices.Contains(strings.Fields(knownFields), field.Name) {
				t.Errorf("field=%s at cluster_version=%d: error=%v", field.Name, version, err)
			}
		}
	}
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

func TestClientSendsNoChangeThatTheLeaderWouldMisread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, changeCount := rpc.NewMux(), 0
		GetStatusMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*Status, error) {
			return &Status{Revision: 1, ClusterVersion: uint8(rpc.ClusterVersion3)}, nil
		})
		AdministerMethod.Handle(mux, func(rpc.Peer, *AdminChange) (*ChangeReply, error) {
			changeCount++
			return new(ChangeReply), nil
		})
		client := NewClient(sched.System{}, muxTransport{caller: rpc.Peer{Role: rpc.RoleAdmin}, muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}}, 1)
		for _, change := range []AdminChange{
			{SetQuota: &QuotaChange{Quota: catalog.Quota{MaxRequestsPerSecond: 1}}},
			{ChangeMembership: &MembershipChange{Reclassify: []DeviceClass{{Class: "ssd"}}}},
			{ChangeMembership: &MembershipChange{AddDevices: []DeviceWeight{{Class: "ssd"}}}},
			{CreateAccessKey: &catalog.AccessKey{ExpiresAt: 1}},
		} {
			if _, err := client.Administer(change); rpc.GetCode(err) != rpc.CodeConflict || changeCount != 0 {
				t.Errorf("change=%+v: error=%v change_count=%d, expected a refusal before the call", change, err, changeCount)
			}
		}
		if _, err := client.Administer(AdminChange{SetQuota: &QuotaChange{Quota: catalog.Quota{MaxObjectCount: 1}}}); err != nil || changeCount != 1 {
			t.Errorf("error=%v change_count=%d, expected one change", err, changeCount)
		}
	})
}
