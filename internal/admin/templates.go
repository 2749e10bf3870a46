package admin

import (
	"net"
	"path/filepath"

	"ringstore/internal/config"
	"ringstore/internal/control"
	"ringstore/internal/rpc"
)

// The values of generated files that an operator may have to edit.
const (
	defaultS3Address      = ":9000"
	defaultStateDirectory = "/var/lib/ringstore"
	defaultMountDirectory = "/srv/ringstore"
)

// getListenAddress returns the port of the validated address on all interfaces, because the host that
// others dial need not be local. A loopback address stays as it is.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}

// WriteControllerFiles writes controller-ID/controller.toml with its credentials, and returns its path.
func (i *Issuer) WriteControllerFiles(id int) (string, error) {
	if id < 1 || id > len(i.Controllers) {
		return "", rpc.Errorf(rpc.CodeInvalid, "controller_id=%d is not from 1 to %d", id, len(i.Controllers))
	}
	peer := control.ControllerPeer(uint32(id))
	return i.WriteFiles(filepath.Join(peer.String(), "controller"), peer, &config.Controller{
		RPCAddress: getListenAddress(i.Controllers[id-1]), DataDirectory: filepath.Join(defaultStateDirectory, "controller"),
	})
}

// WriteGatewayFiles writes gateway/gateway.toml with its credentials, and returns its path.
func (i *Issuer) WriteGatewayFiles() (string, error) {
	return i.WriteFiles(filepath.Join("gateway", "gateway"), rpc.Peer{Role: rpc.RoleGateway}, &config.Gateway{S3: config.S3{S3Address: defaultS3Address}})
}

// WriteNodeFiles writes NAME/node.toml and NAME/daemon.toml of each spec with their credentials, and
// returns their paths.
func (i *Issuer) WriteNodeFiles(specs ...control.NodeSpec) ([]string, error) {
	var paths []string
	for _, spec := range specs {
		node := &config.Node{
			S3: config.S3{S3Address: defaultS3Address}, HasGateway: true,
			RPCAddress: getListenAddress(spec.Address), StateDirectory: filepath.Join(defaultStateDirectory, "node"),
		}
		for _, device := range spec.Devices {
			node.Devices = append(node.Devices, config.Device{Name: device.Name, Directory: filepath.Join(defaultMountDirectory, device.Name)})
		}
		nodePath, err := i.WriteFiles(filepath.Join(spec.Name, "node"), rpc.NodePeer(spec.ID), node)
		if err != nil {
			return nil, err
		}
		daemonPath, err := i.WriteFiles(filepath.Join(spec.Name, "daemon"), rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(spec.ID)}, new(config.Daemon))
		if err != nil {
			return nil, err
		}
		paths = append(paths, nodePath, daemonPath)
	}
	return paths, nil
}

// CreateClusterFiles writes the authority of a new cluster to directory, and returns the paths of the
// configuration files of its administrator and then of its controllers.
func CreateClusterFiles(directory string, controllers []string) ([]string, error) {
	authority, err := CreateAuthority(directory)
	if err != nil {
		return nil, err
	}
	issuer, paths := Issuer{authority, controllers, directory}, make([]string, 1+len(controllers))
	paths[0], err = issuer.WriteAdminFiles()
	for id := 1; id < len(paths) && err == nil; id++ {
		paths[id], err = issuer.WriteControllerFiles(id)
	}
	return paths, err
}
