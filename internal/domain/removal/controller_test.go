package removal_test

import (
	"crypto/rand"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// applyCommand runs the controllers' state machine at the simulated time, and publishes its Map.
func (c *testCluster) applyCommand(command state.Command) (state.Result, error) {
	c.controller.Execute(state.Command{Tick: &state.Tick{ClusterTime: c.World.Now().UnixMilli()}}, 0)
	command.ReferenceTime = c.World.Now().UnixMilli()
	result, _, err := c.controller.Apply(&command)
	if m := c.controller.Map(); m != c.Map() {
		c.Publisher.Publish(m)
	}
	return result, err
}

func (c *testCluster) requireCommand(command state.Command) state.Result {
	c.t.Helper()
	result, err := c.applyCommand(command)
	c.requireNoError(err)
	c.World.RunFor(10 * time.Millisecond)
	return result
}

func (c *testCluster) applyAdminChange(change controlapi.AdminChange) {
	c.t.Helper()
	c.requireCommand(state.Command{Administer: &change})
}

func (c *testCluster) changeSettings(assignments ...string) {
	c.applyAdminChange(controlapi.AdminChange{ChangeSettings: assignments})
}

func (c *testCluster) makeEpochCommand(policy ring.Policy, current, next ring.List) state.Command {
	changes := []catalog.RingChanges{{Policy: policy, Changes: []ring.Change{{Current: current, Next: next}}}}
	return state.Command{Epoch: &state.EpochChange{Epoch: c.Map().Epoch + 1, RingChanges: changes}}
}

// makeUnrelatedEpochCommand starts a move in the ring of the other policy.
func (c *testCluster) makeUnrelatedEpochCommand() state.Command {
	current := c.Map().Rings[1-c.policy].Placement(0).Current
	return c.makeEpochCommand(1-c.policy, current, swapPositions(current, 0, 1))
}

// controllerClient connects one simulated process to the state machine.
type controllerClient struct {
	*testCluster
	process *sim.Process
	node    ring.NodeID
}

func (c controllerClient) sendCommand(command state.Command) (state.Result, error) {
	c.process.Sleep(time.Millisecond)
	if c.isControllerDown {
		return state.Result{}, rpc.Errorf(rpc.CodeUnavailable, "no controller answers")
	}
	command.Node = c.node
	return c.applyCommand(command)
}

func (c controllerClient) RequestPermit(request controlapi.PermitRequest) (controlapi.Permit, error) {
	if c.beforePermit != nil {
		c.beforePermit(c.process)
	}
	copy(request.ID[:], rand.Text())
	for _, removed := range request.Removals {
		c.requestedByteCount = max(c.requestedByteCount, removed.ByteCount)
	}
	permit := controlapi.Permit{ID: request.ID, Deadline: c.process.Now().Add(controlapi.PermitDuration)}
	if _, err := c.sendCommand(state.Command{Permit: &request}); err != nil {
		return controlapi.Permit{}, err
	}
	c.unreturnedPermitCount++
	if c.onPermit != nil {
		c.onPermit(c.process)
	}
	return permit, nil
}

func (c controllerClient) ReturnPermit(controlapi.Permit) { c.unreturnedPermitCount-- }

func (c controllerClient) Report(report controlapi.Report) (err error) {
	if reduced := c.controller.ReduceReport(c.node, &report); reduced != nil {
		_, err = c.sendCommand(state.Command{Report: reduced})
	}
	return err
}

func (c controllerClient) AcquireLease(name string) (controlapi.Lease, error) {
	result, err := c.sendCommand(state.Command{AcquireLease: &controlapi.LeaseRequest{Name: name}})
	return controlapi.Lease{Node: c.node, Name: name, Token: result.LeaseToken}, err
}

func (c controllerClient) RenewLease(lease controlapi.Lease) error {
	return c.controller.CheckLease(lease)
}

func (c controllerClient) ExchangeSurveys(exchange *controlapi.SurveyExchange) (_ *controlapi.SurveyList, err error) {
	if len(exchange.Reports) > 0 {
		_, err = c.sendCommand(state.Command{Surveys: exchange.Reports})
	}
	return c.controller.ListSurveys(exchange.Queries), err
}
