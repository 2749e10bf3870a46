// Package devcluster runs a cluster of real processes on 127.0.0.1, for `ringstore dev`, the scenarios
// and tests. The process with index i is named ROLE-i and has ID i+1.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
)

// The names that every local cluster has. ColdBucket exists only with enough nodes for its policy.
const (
	Region     = "us-east-1"
	TenantName = "dev"
	HotBucket  = "hot"
	ColdBucket = "cold"
	// DescriptionFileName exists in the cluster's directory from readiness until Stop.
	DescriptionFileName = "cluster.json"
)

const (
	layoutFileName    = "dev.json"
	launchConcurrency = 16
)

// Options describes a cluster. A zero count or port selects that of the cluster in Directory, or else a default.
type Options struct {
	Directory string
	// Executable is the ringstore binary. The default is the running one.
	Executable                string
	NodeCount, PartitionCount int
	// DeviceCount is the number of devices of each node.
	DeviceCount int
	// BasePort also moves an existing cluster. DefaultBasePort applies only to a new one. If both are 0, a
	// new cluster gets a free range that has room to add SpareNodeCount nodes.
	BasePort, DefaultBasePort, SpareNodeCount int
	// Settings holds cluster settings of the form NAME=VALUE.
	Settings []string
	// Zones, if set, holds the zones that new nodes are assigned to in turn.
	Zones []string
	// MaxThreads is the max_threads of each node. The default shares the cores among the nodes.
	MaxThreads int
	// IsUnencrypted creates a cluster without a master key.
	IsUnencrypted bool
	// AreDaemonsStopped configures the daemons without starting them.
	AreDaemonsStopped bool
	// AreNodesStopped does so for the nodes and the daemons.
	AreNodesStopped bool
	// Environment holds further variables of every process, of the form NAME=VALUE.
	Environment []string
	// EditConfig, if set, may change the configuration of a process before it is written. Calls are concurrent.
	EditConfig func(name string, file config.File)
	// RetainsCrashes makes CheckCrash also report a crash after which the process was started again, and a panic during Stop.
	RetainsCrashes bool
	// ReportExit, if set, is called when a process exits without Stop or Kill. Calls are concurrent.
	ReportExit func(process *Process, state *os.ProcessState)
}

func (o *Options) normalize() (err error) {
	settings := catalog.DefaultSettings()
	switch _, err := settings.WithAssignments(o.Settings); {
	case err != nil:
		return err
	case o.Directory == "":
		return errors.New("the data directory is required")
	case o.NodeCount != 0 && (o.NodeCount < ring.Hot.MinListLength() || o.NodeCount > maxNodeCount):
		return fmt.Errorf("nodes=%d is not from %d to %d", o.NodeCount, ring.Hot.MinListLength(), maxNodeCount)
	case o.DeviceCount < 0 || o.DeviceCount > maxDeviceCount:
		return fmt.Errorf("devices=%d is not from 1 to %d", o.DeviceCount, maxDeviceCount)
	case o.PartitionCount < 0 || o.PartitionCount > ring.MaxPartitionCount:
		return fmt.Errorf("partitions=%d is not from 1 to %d", o.PartitionCount, ring.MaxPartitionCount)
	}
	if o.Directory, err = filepath.Abs(o.Directory); err != nil {
		return err
	}
	if o.Executable == "" {
		o.Executable, err = os.Executable()
	} else {
		o.Executable, err = filepath.Abs(o.Executable)
	}
	return err
}

// Cluster is a running local cluster. Its methods are safe for concurrent use, except that AddNodes and
// Stop must not overlap with a call of either.
type Cluster struct {
	// Admin is valid until Stop.
	Admin *admin.Client

	options         Options
	layout          layout
	issuer          *admin.Issuer
	adminConfigPath string
	directoryLock   *os.File
	// releasePorts is nil if Options or the stored layout names the ports.
	releasePorts func()
	revokedNodes []ring.NodeID

	mutex                       sync.Mutex
	controllers, nodes, daemons []*Process
}

// Start creates the cluster in options.Directory, or resumes the one there, and returns when it is ready.
// ctx bounds only the start. The caller must Stop the result.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	c := &Cluster{options: options}
	for _, name := range []string{"locks", "logs", "data"} {
		if err := os.MkdirAll(c.getPath(name), 0o700); err != nil {
			return nil, err
		}
	}
	if c.directoryLock, err = acquireExclusiveLock(c.getPath("locks", "dev")); err != nil {
		return nil, fmt.Errorf("directory=%q is in use by a running cluster: %w", options.Directory, err)
	}
	if err := c.launch(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// Stop ends every process, including those that were restarted from outside, and removes cluster.json.
// The data stays. Further calls do nothing.
func (c *Cluster) Stop() error {
	if c.directoryLock == nil {
		return nil
	}
	err := os.RemoveAll(c.getPath(DescriptionFileName))
	if c.Admin != nil {
		c.Admin.Close()
	}
	// The controllers stop last, so that no other process waits for them while it shuts down.
	for _, processes := range [][]*Process{append(c.Daemons(), c.Nodes()...), c.Controllers()} {
		var group errgroup.Group
		for _, p := range processes {
			group.Go(func() error { return errors.Join(p.Stop(), stopLockHolders(p.lockPath), p.EraseHostMemory()) })
		}
		err = errors.Join(err, group.Wait())
	}
	err = errors.Join(err, c.directoryLock.Close())
	c.directoryLock = nil
	if c.releasePorts != nil {
		c.releasePorts()
	}
	return err
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}

func (c *Cluster) cloneProcesses(processes *[]*Process) []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(*processes)
}

// Controllers returns the controllers in order of index.
func (c *Cluster) Controllers() []*Process { return c.cloneProcesses(&c.controllers) }

// Nodes returns the nodes in order of index.
func (c *Cluster) Nodes() []*Process { return c.cloneProcesses(&c.nodes) }

// Daemons returns the daemons in order of index. Each belongs to the node with the same index.
func (c *Cluster) Daemons() []*Process { return c.cloneProcesses(&c.daemons) }

// Processes returns the nodes, the daemons and the controllers.
func (c *Cluster) Processes() []*Process {
	return slices.Concat(c.Nodes(), c.Daemons(), c.Controllers())
}

// CheckCrashes returns an error if a process has exited without Stop or Kill.
func (c *Cluster) CheckCrashes() error {
	for _, p := range c.Processes() {
		if err := p.CheckCrash(); err != nil {
			return err
		}
	}
	return nil
}
