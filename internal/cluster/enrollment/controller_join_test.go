package enrollment

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRepeatedJoinAddsNoRemovedController(t *testing.T) {
	server, token := startServer(t, controlapi.TokenSpec{Role: "controller", MaxUseCount: 1}, time.Now())
	server.AdmitController = func(address string) (catalog.ControllerSet, error) {
		set := server.Controllers.Current()
		if set.FindID(address) == 0 {
			set = catalog.ControllerSet{Version: set.Version + 1, Addresses: append(set.Addresses, address)}
			server.Controllers.Adopt(set)
		}
		return set, nil
	}
	joinController := func() error {
		client := testutil.MustSucceed(Dial(t.Context(), token))
		defer client.Close()
		_, err := client.Join(t.Context(), Application{Role: rpc.RoleController, ControllerAddress: "127.0.0.1:1", JoinID: "host"})
		return err
	}
	testutil.RequireNoError(t, joinController())
	testutil.RequireNoError(t, joinController())
	server.Controllers.Adopt(catalog.ControllerSet{Version: 2, Addresses: []string{token.ControllerAddress, ""}})
	for range 2 {
		if err, set := joinController(), server.Controllers.Current(); rpc.GetCode(err) != rpc.CodeForbidden || set.Version != 2 {
			t.Errorf("error=%v controllers=%+v, expected a refusal and no change", err, set)
		}
	}
}
