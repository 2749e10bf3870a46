package admin

import (
	"cmp"
	"net"
	"path/filepath"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// The values of generated files that an operator may have to edit.
const (
	defaultControllerAddress = ":7000"
	defaultNodeAddress       = ":7001"
	defaultS3Address         = ":9000"
	defaultStateDirectory    = "/var/lib/ringstore"
	defaultMountDirectory    = "/srv/ringstore"
)

// getListenAddress returns the port of the validated address on all interfaces, because the host that
// others dial need not be local. A loopback address stays as it is.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if config.IsLoopback(host) {
		return address
	}
	return ":" + port
}

// makeTemplate returns the default configuration file of role, without the keys that the cluster supplies.
func makeTemplate(role rpc.Role) config.File {
	s3 := config.S3{S3Address: defaultS3Address}
	switch role {
	case rpc.RoleController:
		return &config.Controller{RPCAddress: defaultControllerAddress, DataDirectory: filepath.Join(defaultStateDirectory, "controller")}
	case rpc.RoleNode:
		return &config.Node{
			S3: s3, HasGateway: true, RPCAddress: defaultNodeAddress, StateDirectory: filepath.Join(defaultStateDirectory, "node"),
		}
	case rpc.RoleGateway:
		return &config.Gateway{S3: s3}
	case rpc.RoleDaemon:
		return new(config.Daemon)
	default:
		return new(config.Admin)
	}
}

// WriteControllerFiles writes controller-ID/controller.toml with its credentials, the authority and any master key, and
// returns its path.
func (i *Issuer) WriteControllerFiles(id int) (string, error) {
	if id < 1 || id > len(i.Controllers) || i.Controllers[id-1] == "" {
		return "", rpc.Errorf(rpc.CodeInvalid, "controller_id=%d is not from 1 to %d, or was removed", id, len(i.Controllers))
	}
	peer, file := controlapi.ControllerPeer(uint32(id)), makeTemplate(rpc.RoleController).(*config.Controller)
	file.RPCAddress, file.AuthorityPath = getListenAddress(i.Controllers[id-1]), AuthorityFileName
	path, err := i.WriteFiles(filepath.Join(peer.String(), "controller"), peer, file)
	if err != nil {
		return "", err
	}
	directory := filepath.Dir(path)
	return path, cmp.Or(i.Authority.Save(filepath.Join(directory, AuthorityFileName)), i.copyMasterKey(directory))
}

func (i *Issuer) copyMasterKey(directory string) error {
	source, err := keyring.OpenFile(i.masterKeyPath, i.Authority.ClusterID())
	if err != nil {
		return err
	}
	destination, err := keyring.OpenFile(filepath.Join(directory, config.MasterKeyFileName), i.Authority.ClusterID())
	if err != nil {
		return err
	}
	return destination.Merge(source.Key())
}

// WriteGatewayFiles writes gateway/gateway.toml with its credentials, and returns its path.
func (i *Issuer) WriteGatewayFiles() (string, error) {
	return i.WriteFiles(filepath.Join("gateway", "gateway"), pki.NewIdentity(rpc.RoleGateway), makeTemplate(rpc.RoleGateway))
}

// WriteNodeFiles writes NAME/node.toml and NAME/daemon.toml of each spec with their credentials, and
// returns their paths.
func (i *Issuer) WriteNodeFiles(specs ...controlapi.NodeSpec) ([]string, error) {
	var paths []string
	for _, spec := range specs {
		node := makeTemplate(rpc.RoleNode).(*config.Node)
		node.RPCAddress = getListenAddress(spec.Address)
		for _, device := range spec.Devices {
			node.Devices = append(node.Devices, config.Device{Name: device.Name, Directory: filepath.Join(defaultMountDirectory, device.Name)})
		}
		issuer := i.WithNonce(spec.Nonce)
		nodePath, err := issuer.WriteFiles(filepath.Join(spec.Name, "node"), rpc.NodePeer(spec.ID), node)
		if err != nil {
			return nil, err
		}
		daemonPath, err := issuer.WriteFiles(filepath.Join(spec.Name, "daemon"), rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(spec.ID)},
			new(config.Daemon))
		if err != nil {
			return nil, err
		}
		paths = append(paths, nodePath, daemonPath)
	}
	return paths, nil
}
