package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestSuspendedLeaderGrantsNoCatalogLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootTime := time.Now()
		c := &controller{machine: &stateMachine{state: statetest.NewDriver(t, 5, 16).State}}
		c.options.readBootClock = func() time.Time { return bootTime }
		l := &leader{controller: c, monitor: monitor.New(time.Now()), leaseLimit: bootTime.Add(controlapi.CatalogLeaseDuration)}
		l.monitor.ConfirmTick()
		for _, expected := range []time.Duration{controlapi.CatalogLeaseDuration, 0} {
			reply := testutil.MustSucceed(l.recordHeartbeat(rpc.NodePeer(1), new(controlapi.Heartbeat)))
			if reply.CatalogLeaseDuration != expected {
				t.Errorf("lease_duration=%v, expected %v", reply.CatalogLeaseDuration, expected)
			}
			bootTime = bootTime.Add(time.Minute)
		}
	})
}
