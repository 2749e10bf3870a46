package controller

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestGatedChangeDoesNotEnterTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = rpc.ClusterVersion3
	})
	c.initialize(5, 16)
	// controlapi.Client would refuse the change itself.
	change := controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: 1, Quota: catalog.Quota{MaxRequestsPerSecond: 1}}}
	endpoint := c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin, ID: 1})
	_, err := controlapi.AdministerMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), &change, time.Now().Add(testTimeout))
	requireCode(t, err, rpc.CodeConflict)
	c.stopControllers(1)

	store := openStore(c.makeOptions(1))
	defer store.Close()
	for index := testutil.MustSucceed(store.FirstIndex()); index <= testutil.MustSucceed(store.LastIndex()); index++ {
		var entry raft.Log
		testutil.RequireNoError(t, store.GetLog(index, &entry))
		if entry.Type != raft.LogCommand || len(entry.Data) == 0 {
			continue
		}
		if logged := testutil.MustSucceed(state.DecodeCommand(entry.Data)).Administer; logged != nil && logged.SetQuota != nil {
			t.Errorf("log_index=%d holds the refused quota", index)
		}
	}
}
