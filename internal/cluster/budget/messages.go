package budget

import (
	"time"

	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple Step
//msgp:replace rpc.Class with:uint8

// WaitMethod is Budget.WaitForStep for the daemon of a node. It needs rpc.GateVersion6.
var WaitMethod = rpc.NewMethod[Step, rpc.Empty](rpc.JobMethods+16, "budget.wait_for_step", rpc.RoleDaemon).AsLongPoll()

// Step is a unit of background work that waits for the budget as a whole.
type Step struct {
	Class rpc.Class
	Cost  time.Duration
	// Urgency, from 0 to 1, states the risk or the backlog of the job. It raises the floor of Class for urgencyLifetime.
	Urgency float64
	// IsTransfer means that the step reads and writes the contents of blobs, whose disk time each device schedules itself.
	IsTransfer bool
}

func (s *Step) validate() error {
	if s.Class == 0 || s.Class >= classCount || s.Cost < 0 || !(s.Urgency >= 0 && s.Urgency <= 1) {
		return rpc.Errorf(rpc.CodeInvalid, "invalid step: class=%d cost=%v urgency=%v", s.Class, s.Cost, s.Urgency)
	}
	return nil
}
