package controller

import (
	"errors"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

var errUsedTicket = errors.New("another change has used the ticket")

// drawTicket returns neither 0 nor controlapi.UnknownTicket.
func drawTicket() uint64 { return max(controlapi.UnknownTicket+1, sched.System{}.Uint64()) }

// administerWithTicket answers a change whose controlapi.AdminChange.Ticket is not current with the current one. Only a client that still
// waits sends its change again.
func (l *leader) administerWithTicket(caller rpc.Peer, change *controlapi.AdminChange) (*controlapi.ChangeReply, error) {
	if change.Ticket == 0 || change.Ticket == l.ticket.Load() {
		if reply, err := l.administer(caller, change); !errors.Is(err, errUsedTicket) {
			return reply, err
		}
	}
	return &controlapi.ChangeReply{NextTicket: l.ticket.Load()}, nil
}

// useTicket directly precedes the append of command, because a change can wait in the leader too.
func (l *leader) useTicket(command *state.Command) error {
	if command.Administer == nil || command.Administer.Ticket == 0 {
		return nil
	}
	change := *command.Administer
	if !l.ticket.CompareAndSwap(change.Ticket, drawTicket()) {
		return errUsedTicket
	}
	change.Ticket, command.Administer = 0, &change
	return nil
}
