package controller

import (
	"slices"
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
	c.requireUnloggedChange(func(logged *controlapi.AdminChange) bool { return logged.SetQuota != nil })
}

func TestGatedChangeDoesNotEnterTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = rpc.ClusterVersion5
	})
	c.initialize(5, 16)
	// controlapi.Client would refuse the change itself.
	change := controlapi.AdminChange{ChangeSettings: []string{catalog.AcceptedRestoreSetting + "=1"}}
	endpoint := c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin, ID: 1})
	_, err := controlapi.AdministerMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), &change, time.Now().Add(testTimeout))
	requireCode(t, err, rpc.CodeConflict)
	c.requireUnloggedChange(func(logged *controlapi.AdminChange) bool {
		return slices.Equal(logged.ChangeSettings, change.ChangeSettings)
	})
}

// requireUnloggedChange stops controller 1, and fails if isRefused holds for a change in its log.
func (c *testCluster) requireUnloggedChange(isRefused func(*controlapi.AdminChange) bool) {
	t := c.t
	c.stopControllers(1)
	store := openStore(c.makeOptions(1))
	defer store.Close()
	for index := testutil.MustSucceed(store.FirstIndex()); index <= testutil.MustSucceed(store.LastIndex()); index++ {
		var entry raft.Log
		testutil.RequireNoError(t, store.GetLog(index, &entry))
		if entry.Type != raft.LogCommand || len(entry.Data) == 0 {
			continue
		}
		if logged := testutil.MustSucceed(state.DecodeCommand(entry.Data)).Administer; logged != nil && isRefused(logged) {
			t.Errorf("log_index=%d holds the refused change", index)
		}
	}
}
