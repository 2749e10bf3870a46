package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"ringstore/internal/tools/devcluster"
)

// procedure is a runbook, or an accident and the runbook that follows it. Only what the commands print gates its steps.
type procedure struct {
	name string
	run  func(*operator) error
}

// rebuildProcedure may lose acknowledged writes, so it runs once, before the clients start.
var rebuildProcedure = procedure{name: "recover_lost_quorum", run: (*operator).recoverLostQuorum}

var procedures = []procedure{
	{name: "replace_disks", run: (*operator).replaceDisks},
	{name: "swap_disks", run: (*operator).swapDisks},
	{name: "retire_disk", run: (*operator).retireDisk},
	{name: "remove_node", run: (*operator).removeNode},
	{name: "remove_dead_node", run: (*operator).removeDeadNode},
	{name: "replace_credentials", run: (*operator).replaceCredentials},
	{name: "restart_hosts", run: (*operator).restartHosts},
	{name: "suspend_daemons", run: (*operator).suspendDaemons},
	{name: "clone_node", run: (*operator).cloneNode},
	{name: "roll_back_disk", run: (*operator).rollBackDisk},
	{name: "replace_controller", run: (*operator).replaceController},
	{name: "revert_controller", run: (*operator).revertController},
	{name: "corrupt_controller", run: (*operator).corruptController},
	{name: "roll_back_controllers", run: (*operator).rollBackControllers},
	{name: "restore_controllers", run: (*operator).restoreControllers},
	{name: "rotate_master_key", run: (*operator).rotateMasterKey},
	{name: "recover_master_key", run: (*operator).recoverMasterKey},
	{name: "restore_trash", run: (*operator).restoreTrash},
	rebuildProcedure,
}

// ListProcedures returns the valid elements of Options.Procedures.
func ListProcedures() (names []string) {
	for _, p := range procedures {
		names = append(names, p.name)
	}
	return names
}

func checkProcedures(names []string) error {
	for _, name := range names {
		if !slices.Contains(ListProcedures(), name) {
			return fmt.Errorf("procedure=%q is not one of %s", name, strings.Join(ListProcedures(), ", "))
		}
	}
	return nil
}

// operator administers the cluster with the commands of the binary, and compares their verdicts with the disks.
type operator struct {
	*run
	// random is apart from that of the faults, so that a seed gives the same rounds with any procedures.
	random *rand.Rand
	// remaining holds the rest of a permutation of enabled.
	enabled, remaining []procedure
	finishedCount      int
	witnesses          witnesses
	// suspended holds the hosts whose daemons stay paused.
	suspended []host
	// controllerImages holds the directories of the controllers' data from the start of the run.
	controllerImages []string
	nameCount        int
}

func startOperator(r *run) error {
	o := &operator{run: r, random: rand.New(rand.NewPCG(r.Seed, 2))}
	r.operator = o
	for _, p := range procedures {
		if slices.Contains(r.options.Procedures, p.name) && p.name != rebuildProcedure.name {
			o.enabled = append(o.enabled, p)
		}
	}
	if slices.Contains(r.options.Procedures, rebuildProcedure.name) {
		if err := o.runProcedure(rebuildProcedure); err != nil {
			return err
		}
	}
	if !o.hasProcedure() {
		return nil
	}
	return o.runSteps(o.addSecondDisks, o.saveControllerImages, o.backUpControllers)
}

func (o *operator) hasProcedure() bool { return len(o.enabled) > 0 }

func (o *operator) hasRequiredProcedure() bool {
	return o.options.RunsAllProcedures && o.finishedCount < len(o.enabled)
}

func (o *operator) runNextProcedure() error {
	if len(o.remaining) == 0 {
		for _, index := range o.random.Perm(len(o.enabled)) {
			o.remaining = append(o.remaining, o.enabled[index])
		}
	}
	next := o.remaining[0]
	o.remaining, o.finishedCount = o.remaining[1:], o.finishedCount+1
	return o.runSteps(o.addWitnesses, func() error { return o.runProcedure(next) })
}

func (o *operator) runProcedure(p procedure) error {
	o.logEvent("procedure %s", p.name)
	if err := o.runSteps(o.waitUntilSafe, func() error { return p.run(o) }, o.waitUntilSafe); err != nil {
		return fmt.Errorf("procedure=%s: %w", p.name, err)
	}
	o.addCount("procedures_"+p.name, 1)
	return nil
}

// makeName returns a name that this run has not used.
func (o *operator) makeName(prefix string) string {
	o.nameCount++
	return fmt.Sprintf("%s-%d", prefix, o.nameCount)
}

func (o *operator) makePath(prefix string) string {
	return filepath.Join(o.options.Directory, "images", o.makeName(prefix))
}

func (o *operator) drawHosts() []host {
	hosts := o.listHosts()
	o.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// executeBinary decodes the output into result, if that is set, also after a failure.
func (o *operator) executeBinary(result any, input string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(o.ctx, o.getStepTimeout())
	defer cancel()
	return o.runBinary(ctx, result, input, nil, arguments...)
}

// runBinary adds variables to the environment.
func (r *run) runBinary(ctx context.Context, result any, input string, variables []string, arguments ...string) error {
	command := exec.CommandContext(ctx, r.cluster.Nodes()[0].Command[0], append(arguments, "--json")...)
	command.Env = append(command.Environ(), variables...)
	var messages bytes.Buffer
	command.Stdin, command.Stderr, command.SysProcAttr = strings.NewReader(input), &messages, devcluster.MakeChildAttributes()
	output, err := command.Output()
	if result != nil {
		err = errors.Join(err, json.Unmarshal(output, result))
	}
	if err != nil {
		return fmt.Errorf("ringstore %s: %w: %.1000s", strings.Join(arguments, " "), err, bytes.TrimSpace(messages.Bytes()))
	}
	return nil
}

// query runs an administrative command.
func (o *operator) query(result any, arguments ...string) error {
	return o.executeBinary(result, "", append(arguments, "--config", o.cluster.Describe().AdminConfigPath)...)
}

// planCommand returns a step that runs an administrative command.
func (o *operator) planCommand(arguments ...string) func() error {
	return func() error {
		o.logEvent("ringstore %s", strings.Join(arguments, " "))
		return o.query(nil, arguments...)
	}
}

// planEach returns a step that applies action to processes.
func planEach(action func(*devcluster.Process) error, processes ...*devcluster.Process) func() error {
	return func() (err error) {
		for _, p := range processes {
			err = errors.Join(err, action(p))
		}
		return err
	}
}
