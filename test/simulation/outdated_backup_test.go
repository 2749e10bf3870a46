package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (s *scenario) requireRefusedStarts(expected bool) {
	s.t.Helper()
	s.world.RunFor(time.Minute)
	for _, h := range s.hosts {
		if isRefused := h.services == nil; isRefused != expected {
			s.t.Fatalf("node=%d has is_refused=%t, expected %t", h.id, isRefused, expected)
		}
	}
}

// No node restarts after the activation that ends a rolling upgrade, so the activation itself must record an earlier rebuild.
func TestDisksRefuseBackupFromBeforeARebuild(t *testing.T) {
	t.Parallel()
	for _, version := range []rpc.ClusterVersion{rpc.ClusterVersion5, rpc.ClusterVersion6} {
		for _, isRebuilt := range []bool{false, true} {
			t.Run(fmt.Sprintf("cluster_version=%d,is_rebuilt=%t", version, isRebuilt), func(t *testing.T) {
				simtest.RedirectLog()
				world := sim.NewWorld(1)
				defer world.Close()
				c := newCluster(world, clusterOptions{
					policy: ring.Hot, partitionCount: 2, timeScale: time.Second, clusterVersion: version, recordsEvidence: true,
				})
				s := &scenario{c.startGateway(func(*gateway) {}), t, catalog.MakeObjectKey(c.createBucket(plainBucket, nil), "key")}
				backup := testutil.MustSucceed(state.Decode(c.controllers.state.Snapshot().Encode()))
				if isRebuilt {
					s.orderKeyRebuild()
				}
				world.RunFor(10 * time.Second)
				activation := state.Command{ActivateVersion: uint8(rpc.ClusterVersion6)}
				testutil.MustSucceed(c.controllers.applyCommand(activation))
				world.RunFor(10 * time.Second)

				c.restoreWithoutNodeCatalogs(backup)
				// The leader activates its own version with an unconfirmed restore.
				testutil.MustSucceed(c.controllers.applyCommand(activation))
				s.requireRefusedStarts(isRebuilt)
				acceptance := fmt.Sprint(catalog.AcceptedRestoreSetting, "=", c.getMap().Revision)
				c.applyChange(controlapi.AdminChange{ChangeSettings: []string{acceptance}})
				s.requireRefusedStarts(false)
				testutil.RequireNoError(t, c.violation)
			})
		}
	}
}
