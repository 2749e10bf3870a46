package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	// DeviceName is the name of each node's first device, and of its directory in Process.DataDirectory.
	DeviceName   = "disk0"
	deviceWeight = 100
)

// openAdministration loads or creates the authority, and sets c.issuer and c.Admin.
func (c *Cluster) openAdministration() error {
	directory := c.getPath("config")
	authority, err := pki.LoadAuthority(filepath.Join(directory, admin.AuthorityFileName))
	if errors.Is(err, fs.ErrNotExist) && !c.layout.IsProvisioned {
		authority, err = admin.CreateAuthority(directory)
	}
	if err != nil {
		return err
	}
	if err := c.prepareEncryption(directory, authority.ClusterID()); err != nil {
		return err
	}
	c.issuer = &admin.Issuer{Authority: authority, Directory: directory}
	for index := range ControllerCount {
		address, _ := c.layout.getControllerAddresses(index)
		c.issuer.Controllers = append(c.issuer.Controllers, address)
	}
	if c.adminConfigPath, err = c.issuer.WriteAdminFiles(); err != nil {
		return err
	}
	// The file is not loaded, because the environment could override it with another cluster.
	cluster := config.Cluster{CredentialsPath: filepath.Join(directory, "admin.pem"), Controllers: c.issuer.Controllers}
	file := config.Admin{Cluster: cluster, AuthorityPath: filepath.Join(directory, admin.AuthorityFileName)}
	c.Admin, err = admin.Open(file, admin.DefaultTimeout)
	return err
}

// prepareEncryption gives a new cluster its keys. All controllers share the file of the master key.
func (c *Cluster) prepareEncryption(directory, clusterID string) error {
	if _, err := os.Stat(filepath.Join(directory, config.MasterKeyFileName)); err == nil && c.options.IsUnencrypted {
		return fmt.Errorf("directory=%q holds an encrypted cluster, and encryption cannot be disabled", c.options.Directory)
	}
	if c.layout.IsProvisioned || c.options.IsUnencrypted {
		return nil
	}
	return admin.CreateEncryptionKeys(directory, "", clusterID)
}

// getNodeThreadCount divides the cores among the nodes. With a thread per core in every process,
// idle threads would spin and each garbage collection would occupy the whole machine.
func (c *Cluster) getNodeThreadCount() int {
	coreCount := runtime.GOMAXPROCS(0)
	return cmp.Or(c.options.MaxThreads, min(max(coreCount/c.layout.InitialNodeCount, 2), coreCount))
}

func (c *Cluster) newProcess(role rpc.Role, index int) *Process {
	return c.newNamedProcess(rpc.Peer{Role: role, ID: uint32(index + 1)}, fmt.Sprintf("%v-%d", role, index))
}

func (c *Cluster) newNamedProcess(peer rpc.Peer, name string) *Process {
	role := peer.Role
	p := &Process{
		ProcessDescription: ProcessDescription{Name: name, Role: role.String(), LogPath: c.getPath("logs", name+".log")},
		peer:               peer,
		lockPath:           c.getPath("locks", name),
		cluster:            c,
	}
	p.Command = []string{c.options.Executable, p.Role, "--config", c.getPath("config", name+".toml"), "--lock-file", p.lockPath}
	if role != rpc.RoleDaemon {
		p.DataDirectory = c.getPath("data", name)
		p.Command = append(p.Command, "--allow-empty")
	}
	return p
}

func (c *Cluster) defineController(index int) *Process {
	p := c.newProcess(rpc.RoleController, index)
	file := &config.Controller{DataDirectory: p.DataDirectory, AuthorityPath: admin.AuthorityFileName}
	file.RPCAddress, p.MetricsAddress = c.layout.getControllerAddresses(index)
	file.Process, p.file = p.makeProcessConfig(min(4, runtime.GOMAXPROCS(0))), file
	return p
}

func (c *Cluster) defineNode(index int) *Process {
	p := c.newProcess(rpc.RoleNode, index)
	p.Endpoint, p.MetricsAddress = c.layout.getNodeAddress(index, portS3), c.layout.getNodeAddress(index, portNodeMetrics)
	var devices []config.Device
	for _, spec := range c.listDeviceSpecs() {
		device := config.Device{Name: spec.Name, Directory: filepath.Join(p.DataDirectory, spec.Name)}
		if c.layout.DeviceCount > 1 {
			// The devices share one filesystem, on which a node should take no more space than with one.
			device.WALBytes = max(config.MaxWALBytes/int64(c.layout.DeviceCount), config.MinWALBytes)
		}
		devices = append(devices, device)
	}
	p.file = &config.Node{
		Process:        p.makeProcessConfig(c.getNodeThreadCount()),
		S3:             config.S3{S3Address: p.Endpoint, Domains: []string{"localhost"}, ShutdownDelay: "200ms", ShutdownTimeout: "5s"},
		HasGateway:     true,
		RPCAddress:     c.layout.getNodeAddress(index, portRPC),
		StateDirectory: filepath.Join(p.DataDirectory, "state"),
		Devices:        devices,
	}
	return p
}

func (c *Cluster) defineDaemon(index int) *Process {
	p := c.newProcess(rpc.RoleDaemon, index)
	p.MetricsAddress = c.layout.getNodeAddress(index, portDaemonMetrics)
	p.file = &config.Daemon{Process: p.makeProcessConfig((c.getNodeThreadCount() + 1) / 2)}
	return p
}

func (p *Process) makeProcessConfig(threadCount int) config.Process {
	return config.Process{MetricsAddress: p.MetricsAddress, HasProfiling: true, MaxThreads: threadCount}
}

func (c *Cluster) listDeviceSpecs() (specs []controlapi.DeviceSpec) {
	for index := range c.layout.DeviceCount {
		specs = append(specs, controlapi.DeviceSpec{Name: fmt.Sprint("disk", index), Weight: deviceWeight})
	}
	return specs
}

func (c *Cluster) listNodeSpecs(startIndex, endIndex int) []controlapi.NodeSpec {
	var specs []controlapi.NodeSpec
	for index := startIndex; index < endIndex; index++ {
		var zone string
		if zones := c.options.Zones; len(zones) > 0 {
			zone = zones[index%len(zones)]
		}
		specs = append(specs, controlapi.NodeSpec{
			ID: ring.NodeID(index + 1), Name: fmt.Sprintf("node-%d", index), Address: c.layout.getNodeAddress(index, portRPC),
			Zone: zone, Devices: c.listDeviceSpecs(),
		})
	}
	return specs
}
