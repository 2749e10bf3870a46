package controller

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestDelayedChangeUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	c.startNodes(5)
	endpoint := c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin, ID: 1})
	sendResumption := func(ticket uint64) *controlapi.ChangeReply {
		return testutil.MustSucceed(controlapi.AdministerMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1),
			&controlapi.AdminChange{ResumeRemovals: true, Ticket: ticket}, time.Now().Add(testTimeout)))
	}
	ticket := sendResumption(controlapi.UnknownTicket).NextTicket
	c.administer(controlapi.AdminChange{PauseRemovals: true})
	for _, delayedTicket := range []uint64{controlapi.UnknownTicket, ticket} {
		ticket = sendResumption(delayedTicket).NextTicket
		if ticket == 0 || !c.getStatus().AreRemovalsPaused {
			t.Fatalf("ticket=%d: the delayed change has taken effect", delayedTicket)
		}
	}
	if sendResumption(ticket).NextTicket != 0 || c.getStatus().AreRemovalsPaused {
		t.Error("the change with the current ticket has had no effect")
	}
}
