// Package scenario injects failures into a cluster of real processes under client load, and then checks
// the clients' history and the disks. docs/safety.md describes each scenario.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/history"
)

// The size of the cluster at which the failures are specified.
const (
	FullNodeCount      = 240
	FullPartitionCount = 65536
	fullObjectCount    = 40000
)

const (
	minObjectCount   = 400
	clientCount      = 64
	indexMemoryBytes = 64 << 20
)

// Options configures one run.
type Options struct {
	NodeCount int
	// DeviceCount is the number of devices of each node. Chaos needs 1, for which 0 stands.
	DeviceCount int
	// PartitionCount and ObjectCount are 0 for counts that suit NodeCount.
	PartitionCount, ObjectCount int
	// Seed determines the faults and the operations, but not their interleaving.
	Seed uint64
	// Rate limits the client operations per second.
	Rate int
	// Duration is the time during which Chaos starts faults.
	Duration time.Duration
	// Procedures holds the names of the operator's procedures that Chaos runs between its rounds.
	Procedures []string
	// RunsAllProcedures extends Duration until each of Procedures has run.
	RunsAllProcedures bool
	// Directory, if set, must be empty, and keeps the data, the logs and history.jsonl.
	Directory string
	// Executable is the ringstore binary. The default is the running one.
	Executable string
	// Progress receives the timeline.
	Progress io.Writer
}

// Scenario is one failure.
type Scenario struct {
	Name, Summary    string
	DefaultNodeCount int

	removalDelay time.Duration
	// spareNodeCount nodes must be able to leave the rings.
	spareNodeCount int
	// prepare, if set, runs before the clients start.
	prepare func(*run) error
	// injectFaults returns once it has healed all of its faults.
	injectFaults func(*run) error
}

// run is one execution of a Scenario.
type run struct {
	*Report
	ctx     context.Context
	options Options
	random  *rand.Rand
	cluster *devcluster.Cluster
	// administrator follows the catalog.
	administrator *member.Connection
	// gateways has the index of cluster.Nodes, without the nodes that an operator adds.
	gateways history.Gateways
	// operator is set only in Chaos.
	operator     *operator
	removedNodes []*devcluster.Process
}

// Run starts a cluster, executes s and stops the cluster. The Report is never nil. The error is set after a
// violation, and if the scenario could not establish or check its failure.
func (s *Scenario) Run(ctx context.Context, options Options) (*Report, error) {
	if options.PartitionCount == 0 {
		options.PartitionCount = min(max(FullPartitionCount*options.NodeCount*options.NodeCount/(FullNodeCount*FullNodeCount), 256),
			FullPartitionCount)
	}
	r := &run{
		Report: newReport(s.Name, options.Seed, options.Progress), ctx: ctx, options: options, random: rand.New(rand.NewPCG(options.Seed, 1)),
	}
	r.NodeCount, r.PartitionCount = options.NodeCount, options.PartitionCount
	return r.Report, r.setVerdict(r.executeScenario(s))
}

func (r *run) executeScenario(s *Scenario) (err error) {
	if minCount := ring.Cold.MinListLength() + s.spareNodeCount; r.NodeCount < minCount {
		return fmt.Errorf("nodes=%d is below the %d that this scenario needs for the cold policy", r.NodeCount, minCount)
	}
	if r.getObjectCount() < minObjectCount {
		return fmt.Errorf("objects=%d is below %d", r.getObjectCount(), minObjectCount)
	}
	if err := checkProcedures(r.options.Procedures); err != nil {
		return err
	}
	var historyPath string
	if r.options.Directory == "" {
		if r.options.Directory, err = os.MkdirTemp("", "ringstore-scenario-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(r.options.Directory)) }()
	} else if entries, _ := os.ReadDir(r.options.Directory); len(entries) > 0 {
		return fmt.Errorf("directory=%q is not empty", r.options.Directory)
	} else {
		historyPath = filepath.Join(r.options.Directory, "history.jsonl")
	}
	r.logEvent("starting %d nodes of %d devices, their daemons and %d controllers with %d partitions per policy, seed %d", r.NodeCount,
		max(1, r.options.DeviceCount), devcluster.ControllerCount, r.PartitionCount, r.Seed)
	if err := r.startCluster(s); err != nil {
		return err
	}
	defer func() { err = errors.Join(cmp.Or(r.cluster.CheckCrashes(), err), r.cluster.Stop()) }()
	if r.administrator, err = r.cluster.Admin.Connect(r.ctx); err != nil {
		return err
	}
	description := r.cluster.Describe()
	r.gateways = history.NewGateways(description.Endpoints, description.Region, description.AccessKey, description.SecretKey)
	if s.prepare != nil {
		if err := s.prepare(r); err != nil {
			return err
		}
	}
	load := history.Options{Gateways: r.gateways, ClientCount: clientCount, Rate: r.options.Rate, Seed: r.Seed}
	if err := r.runUnderLoad(r.ctx, load, historyPath, func() error { return s.injectFaults(r) }); err != nil {
		return err
	}
	return r.runSteps(r.waitForMoves, r.waitForCheckpoints, r.waitForRepair, r.checkStoppedDisks)
}

// getCheckpointInterval grows with the cluster, because all periodic jobs scale with it and share one machine.
func (r *run) getCheckpointInterval() time.Duration {
	return max(500*time.Millisecond, time.Duration(r.NodeCount)*25*time.Millisecond)
}

func (r *run) getObjectCount() int {
	return cmp.Or(r.options.ObjectCount, fullObjectCount*r.NodeCount/FullNodeCount)
}

func (r *run) startCluster(s *Scenario) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.getStepTimeout())
	defer cancel()
	r.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: r.options.Directory, Executable: r.options.Executable, NodeCount: r.NodeCount, PartitionCount: r.PartitionCount,
		DeviceCount: r.options.DeviceCount, SpareNodeCount: maxAddedNodeCount,
		RetainsCrashes: true,
		Settings:       []string{"checkpoint-interval=" + r.getCheckpointInterval().String()},
		// Go listens with Multipath TCP by default, which lacks the socket options of package netfault.
		Environment: []string{"GODEBUG=multipathtcp=0"},
		EditConfig: func(_ string, file config.File) {
			switch file := file.(type) {
			case *config.Node:
				file.IndexMemoryBytes = max(indexMemoryBytes, int64(len(file.Devices))<<20)
			case *config.Daemon:
				file.RemovalDelayMilliseconds = int(s.removalDelay.Milliseconds())
			}
		},
	})
	return err
}

// runSteps stops at the first error or violation.
func (r *run) runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
		if err := r.checkViolations(); err != nil {
			return err
		}
	}
	return nil
}
