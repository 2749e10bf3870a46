package devcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"ringstore/internal/cluster/config"
)

// GetCredentialsPath returns the file that holds the certificate and key of p.
func (p *Process) GetCredentialsPath() string { return p.cluster.getPath("config", p.Name+".pem") }

// GetRPCAddress returns the address on which a node listens.
func (p *Process) GetRPCAddress() string { return p.file.(*config.Node).RPCAddress }

// ListDevices returns the names of the devices in the configuration of a node.
func (p *Process) ListDevices() (names []string) {
	for _, device := range p.file.(*config.Node).Devices {
		names = append(names, device.Name)
	}
	return names
}

// SetDevices rewrites the configuration of a node, which applies from its next start or reload until the cluster stops.
// Each device has the directory with its name in DataDirectory, and otherwise the settings of the first.
func (p *Process) SetDevices(names ...string) error {
	file := p.file.(*config.Node)
	file.Devices = slices.Repeat(file.Devices[:1], len(names))
	for index, name := range names {
		file.Devices[index].Name, file.Devices[index].Directory = name, filepath.Join(p.DataDirectory, name)
	}
	return config.Save(p.cluster.getPath("config", p.Name+".toml"), file)
}

// ClearRemovalDelay restarts a daemon without its config.Daemon.RemovalDelayMilliseconds.
func (p *Process) ClearRemovalDelay() error {
	file := p.file.(*config.Daemon)
	file.RemovalDelayMilliseconds = 0
	if err := config.Save(p.cluster.getPath("config", p.Name+".toml"), file); err != nil {
		return err
	}
	return p.Restart()
}

// Reload sends a node SIGHUP, and does not wait for the result.
func (p *Process) Reload() error { return p.sendSignal(syscall.SIGHUP) }

// DefineClone returns a second node with the identity of p, its own ports and data directory, and no gateway.
// It is no member of the Cluster, so the caller must end it. Its ports are reserved until ctx ends.
func (p *Process) DefineClone(ctx context.Context) (*Process, error) {
	port, err := FindFreePorts(ctx, 1)
	if err != nil {
		return nil, err
	}
	clone := p.cluster.newNamedProcess(p.peer, fmt.Sprintf("%s-clone-%d", p.Name, port))
	file := *p.file.(*config.Node)
	file.HasGateway, file.RPCAddress, file.MetricsAddress = false, formatAddress(port), formatAddress(port+1)
	file.StateDirectory, clone.file = filepath.Join(clone.DataDirectory, "state"), &file
	return clone, clone.SetDevices(p.ListDevices()...)
}

// PermitExit keeps CheckCrash from reporting the exit of the running process.
func (p *Process) PermitExit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isExitExpected = true
}
