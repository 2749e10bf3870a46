package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

const (
	defaultOperatorSeedCount = 96
	procedureCount           = 5
	// maxWaitFaultCount bounds the faults during one wait of the operator.
	maxWaitFaultCount = 6
)

var selectedProcedures = flag.String("procedures", "", "comma-separated procedures of TestOperator (default all)")

// procedure is a runbook, or an accident and the runbook that follows it. It starts when the status says
// that the data is safe, and no oracle gates it. run returns false if the cluster does not permit it.
type procedure struct {
	name string
	run  func(*operator) bool
}

// lastProcedure exceeds the fault model, so it ends a run.
const lastProcedure = "recover_lost_quorum"

var procedures = []procedure{
	{name: "replace_disks", run: (*operator).replaceDisks},
	{name: "swap_disks", run: (*operator).swapDisks},
	{name: "replace_handoff_of_busy_keys", run: (*operator).replaceHandoffOfBusyKeys},
	{name: "retire_disk", run: (*operator).retireDisk},
	{name: "add_disk", run: (*operator).addSecondDisk},
	{name: "add_node", run: (*operator).joinNode},
	{name: "remove_node", run: (*operator).retireNode},
	{name: "reuse_node_name", run: (*operator).reuseNodeName},
	{name: "remove_dead_node", run: (*operator).removeDeadNode},
	{name: "reweight_node", run: (*operator).reweightNode},
	{name: "restart_nodes", run: (*operator).restartNodes},
	{name: "stop_nodes", run: (*operator).stopNodes},
	{name: "suspend_daemons", run: (*operator).suspendDaemons},
	{name: "clone_node", run: (*operator).cloneNode},
	{name: "roll_back_disk", run: (*operator).rollBackDisk},
	{name: "revert_to_recent_image", run: (*operator).revertToRecentImage},
	{name: "restore_controllers", run: (*operator).restoreControllers},
	{name: "restore_trash", run: (*operator).restoreTrash},
	{name: lastProcedure, run: (*operator).recoverLostQuorum},
}

// transientFaults destroy no data and change no membership, so they need no gate.
var transientFaults = strings.Fields(`
	crash_node crash_daemon crash_gateway cut_power pause_node pause_daemon pause_gateway pause_controller pause_for_days
	depose_controller cut_links split_network disrupt_method full_disk offline_disk jump_clock jump_controller_clock abort_moves`)

func listEnabledProcedures() []procedure {
	return slices.DeleteFunc(slices.Clone(procedures), func(p procedure) bool {
		return *selectedProcedures != "" && !slices.Contains(strings.Split(*selectedProcedures, ","), p.name)
	})
}

func TestOperator(t *testing.T) {
	t.Parallel()
	required := []string{"verdict.safe"}
	for _, p := range listEnabledProcedures() {
		required = append(required, "procedure."+p.name)
	}
	if *selectedProcedures == "" {
		required = append(required, "verdict.safe_to_switch_off", "verdict.safe_to_detach", "verdict.can_stop")
		required = append(required, "trash.changed_bucket", "rebuild.order", "checkpoint.busy_keys")
	} else if len(required)-1 != len(strings.Split(*selectedProcedures, ",")) {
		t.Fatalf("procedures=%q has an unknown name", *selectedProcedures)
	}
	simtest.RunSeeds(t, defaultOperatorSeedCount, runOperator, required...)
}

func TestOperatorReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 4, runOperator)
}

// operator knows only what the commands print. Its methods run the World, unless they say otherwise.
type operator struct {
	*faultSet
	faults   []sim.Fault
	observer *observer
	// client is exempt from the process faults.
	client *gateway
	// backup is the state of the controllers at the start of an earlier procedure.
	backup []byte
}

func runOperator(seed uint64) (map[string]int, error) {
	return runOperatorWith(seed, func(*cluster) {}, listEnabledProcedures())
}

func runOperatorWith(seed uint64, prepareCluster func(*cluster), enabled []procedure) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.hasOperator, options.secondDiskCount = true, sim.DrawElement(world, 0, 2, 5)
	options.partitionCount = sim.DrawElement(world, 1, 2, 4)
	c := newCluster(world, options)
	c.Tracef("options=%+v", options)
	prepareCluster(c)
	o := &operator{faultSet: newFaultSet(startWorkload(c, false)), observer: startObserver(c), client: c.startGateway(func(*gateway) {})}
	o.faults = slices.DeleteFunc(o.listFaults(), func(f sim.Fault) bool { return !slices.Contains(transientFaults, f.Name) })
	o.runLoad(4 * o.TimeScale)
	names := o.runProcedures(enabled)
	if !c.disks.isSuspended {
		o.observer.isStopped = true
		for _, h := range c.hosts {
			h.daemon.Resume()
			h.startDaemon()
		}
		o.checkRecovery()
	}
	counts, violation := c.collectResult()
	if violation != nil {
		violation = fmt.Errorf("procedures=%v: %w", names, violation)
	}
	return counts, violation
}

// runProcedures returns the names of those that it has started.
func (o *operator) runProcedures(enabled []procedure) (names []string) {
	o.waitUntilSafe()
	for attempt := 0; attempt < 4*procedureCount && len(names) < procedureCount && o.violation == nil && !o.disks.isSuspended; attempt++ {
		p := sim.DrawElement(o.world, enabled...)
		if p.name == lastProcedure && len(names) == 0 && len(enabled) > 1 {
			continue
		}
		if o.backup == nil || o.world.DrawBool(0.3) {
			o.backup = o.controllers.state.Snapshot().Encode()
		}
		o.Tracef("begin procedure=%s", p.name)
		if !p.run(o) {
			continue
		}
		names = append(names, p.name)
		o.Counts["procedure."+p.name]++
		if !o.disks.isSuspended {
			o.waitUntilSafe()
		}
	}
	return names
}

// runLoad runs the workload for duration. It is idle at most other times, because a write makes repair
// look at its key again, which hides a missed copy.
func (o *operator) runLoad(duration time.Duration) {
	o.isIdle = false
	o.world.RunFor(duration)
	o.isIdle = true
}

// waitFor injects transient faults under load for a while. If check has not passed by then, it heals them
// and requires it to pass. Otherwise they continue into the operator's next step.
func (o *operator) waitFor(check func() error) {
	if o.world.DrawBool(0.7) {
		o.StartMessageFaults()
		o.isIdle = o.world.DrawBool(0.3)
		for count := 1 + o.world.Random.IntN(maxWaitFaultCount); count > 0 && o.violation == nil && check() != nil; count-- {
			o.InjectFaults(1, o.faults)
		}
		o.isIdle = true
		for range 10 {
			if o.violation != nil || check() == nil {
				return
			}
			o.world.RunFor(o.TimeScale / 2)
		}
	}
	o.Heal()
	o.stepLaggingClusterTime()
	o.runUntil(repairTimeout, check)
}

// stepLaggingClusterTime is the `ringstore time step` that the status advises if days have passed while the controllers' clocks were late.
func (o *operator) stepLaggingClusterTime() {
	lag := time.Duration(o.controllers.getReferenceTime()-o.controllers.state.ClusterTime()) * time.Millisecond
	if lag > 10*time.Minute {
		o.requireChange(controlapi.AdminChange{StepClusterTime: lag})
	}
}

// waitUntilSafe is `ringstore status --wait`.
func (o *operator) waitUntilSafe() { o.waitFor(o.observer.expectSafeReport()) }

// healFaults returns once no transient fault remains, and the status says that the data is safe.
func (o *operator) healFaults() {
	o.Heal()
	o.stepLaggingClusterTime()
	o.runUntil(progressTimeout, o.checkNodesAreActive)
	o.runUntil(repairTimeout, o.observer.expectSafeReport())
}

// waitForProgress is `ringstore node progress --wait`, or `ringstore ring progress --wait` if nodeName is "".
func (o *operator) waitForProgress(nodeName string) (progress admin.Progress) {
	requestCount := o.observer.requestCount
	o.waitFor(func() (err error) {
		if o.observer.answeredCount <= requestCount {
			return errors.New("the controllers have not answered")
		}
		if progress, err = admin.DescribeProgress(o.observer.report.Status, nodeName); err == nil && !progress.IsDone {
			err = fmt.Errorf("progress=%+v", progress)
		}
		return err
	})
	return progress
}

// administer sends change to the controllers. It ends the transient faults first,
// so that a refusal is the only reason for false.
func (o *operator) administer(change controlapi.AdminChange) bool {
	o.Heal()
	o.observer.isChanging = true
	var err error
	isFinished := o.admin.Run(progressTimeout, func() { _, err = o.admin.controller.WithTimeout(time.Minute).Administer(change) })
	o.observer.isChanging = false
	o.observer.recordChange()
	o.Tracef("administer change=%+v error=%v", change, err)
	if !isFinished {
		o.reportViolation("the controllers did not answer change=%+v", change)
	}
	return isFinished && (err == nil || errors.Is(err, controlapi.ErrNotInForce))
}

func (o *operator) requireChange(change controlapi.AdminChange) {
	if !o.administer(change) {
		o.reportViolation("the controllers refused change=%+v", change)
	}
}

// drawHosts returns the hosts that are in service, in a random order.
func (o *operator) drawHosts() []*host {
	hosts := slices.DeleteFunc(slices.Clone(o.hosts), func(h *host) bool { return h.isDestroyed })
	o.world.Random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}
