package controller

import (
	"testing"

	"github.com/hashicorp/raft"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestChangeBeforeTheActivationDoesNotEnterTheLog(t *testing.T) {
	t.Parallel()
	c := startStoppedCluster(t, rpc.ClusterVersion3)
	c.configure = useShortTimeouts
	c.startControllers(1)
	_, err := c.admin.ChangeBucket(makeBucketCreation("footage"))
	requireCode(t, err, rpc.CodeConflict)
	_, err = c.admin.Administer(makeNodeRemoval("node-5"))
	requireCode(t, err, rpc.CodeConflict)
	readdress := []controlapi.NodeAddress{{Node: "node-5", Address: "127.0.0.1:1"}}
	c.administer(controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{Readdress: readdress}})
	change := controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: 1, Quota: catalog.Quota{MaxObjectCount: 1}}}
	_, err = c.admin.Administer(change)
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
