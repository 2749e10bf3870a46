package controller

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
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

// Both changes have passed the check of administerWithTicket, and have then waited in the leader.
func TestTicketAdmitsOneAppend(t *testing.T) {
	l, change := new(leader), controlapi.AdminChange{ResumeRemovals: true, Ticket: drawTicket()}
	l.ticket.Store(change.Ticket)
	first, second := state.Command{Administer: &change}, state.Command{Administer: &change}
	testutil.RequireNoError(t, l.useTicket(&first))
	if first.Administer.Ticket != 0 || !first.Administer.ResumeRemovals {
		t.Errorf("appended_change=%+v, expected the change without its ticket", first.Administer)
	}
	if err := l.useTicket(&second); !errors.Is(err, errUsedTicket) {
		t.Errorf("error=%v for the second use of a ticket, expected %v", err, errUsedTicket)
	}
}
