package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// CreateJoinToken returns a token that admits the hosts of spec.
func (c *Client) CreateJoinToken(spec controlapi.TokenSpec) (enrollment.Token, controlapi.TokenStatus, error) {
	created, err := c.CreateToken(spec)
	if err != nil {
		return enrollment.Token{}, controlapi.TokenStatus{}, err
	}
	address, _ := c.Directory().ResolveAddress(controlapi.ControllerPeer(created.ControllerID))
	return enrollment.Token{
		Authority: c.credentials.AuthorityFingerprint(), Secret: created.Secret, ControllerAddress: address,
	}, created.Status, nil
}

// Host is the local machine while it becomes a member in one role.
type Host struct {
	enrollment.Application
	// File becomes ROLE.toml in Directory, after Flags has overridden its keys. Flags may be nil.
	File      config.File
	Flags     *pflag.FlagSet
	Directory string
}

// JoinResult describes a host that has joined.
type JoinResult struct {
	ClusterID string `json:"cluster_id"`
	ID        uint32 `json:"id"`
	// Identity has the form ROLE-ID.
	Identity string `json:"identity"`
	// Name and Address are those of a node.
	Name    string   `json:"name,omitempty"`
	Address string   `json:"address,omitempty"`
	Files   []string `json:"files"`
}

// NewHost returns a Host with the default configuration of role.
func NewHost(role rpc.Role) *Host {
	return &Host{Application: enrollment.Application{Role: role}, File: makeTemplate(role)}
}

// AddDevice adds a disk to a node.
func (h *Host) AddDevice(spec controlapi.DeviceSpec, directory, indexDirectory string) {
	file := h.File.(*config.Node)
	h.Node.Devices = append(h.Node.Devices, spec)
	file.Devices = append(file.Devices, config.Device{Name: spec.Name, Directory: directory, IndexDirectory: indexDirectory})
}

// requestMembership obtains credentials and writes the host's files. It replaces credentials of the same cluster, and
// keeps configuration files that exist.
func (h *Host) requestMembership(ctx context.Context, token enrollment.Token) (*JoinResult, error) {
	path := filepath.Join(h.Directory, h.Role.String()+".pem")
	if existing, err := pki.LoadCredentials(path); err == nil && existing.AuthorityFingerprint() != token.Authority {
		return nil, fmt.Errorf("path=%q holds credentials of another cluster, cluster_id=%q", path, existing.ClusterID())
	}
	client, err := enrollment.Dial(ctx, token)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	node, isNode := h.File.(*config.Node)
	if isNode && h.Node.Address != "" {
		node.RPCAddress = getListenAddress(h.Node.Address)
	}
	if err := h.prepareFiles(); err != nil {
		return nil, err
	}
	if isNode && h.Node.Address == "" {
		h.Node.Address = deriveAddress(node.RPCAddress, client.LocalAddr())
	}
	h.JoinID, err = loadOrCreateJoinID(filepath.Join(h.Directory, "join-id"))
	if err != nil {
		return nil, err
	}
	membership, err := client.Join(ctx, h.Application)
	if err != nil {
		return nil, err
	}
	if err := h.checkControllerAddress(membership); err != nil {
		return nil, err
	}
	return h.writeFiles(membership)
}

// checkControllerAddress refuses the ID of a controller whose address leads elsewhere. This host would never vote.
func (h *Host) checkControllerAddress(membership *enrollment.Membership) error {
	if h.ControllerID == 0 {
		return nil
	}
	address := membership.Controllers[h.ControllerID-1]
	host, port, _ := net.SplitHostPort(address)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err == nil {
		err = listener.Close()
	}
	if listenAddress := h.File.(*config.Controller).RPCAddress; listenAddress != defaultControllerAddress {
		if _, listenPort, _ := net.SplitHostPort(listenAddress); listenPort != port {
			err = fmt.Errorf("rpc_address=%q has another port", listenAddress)
		}
	}
	if err != nil {
		return fmt.Errorf("controller_id=%d has address=%q, which is not that of this process (%w); with a new token, "+
			"pass --address in place of the ID: that same address if it is forwarded here, or a new one to add a controller",
			h.ControllerID, address, err)
	}
	return nil
}

func loadOrCreateJoinID(path string) (string, error) {
	stored, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return string(stored), err
	}
	id := rand.Text()
	return id, pki.WriteSecretFile(path, []byte(id))
}

// deriveAddress returns the address under which others reach the validated listenAddress.
func deriveAddress(listenAddress string, local net.Addr) string {
	if config.CheckAddress(listenAddress) == nil {
		return listenAddress
	}
	host, _, _ := net.SplitHostPort(local.String())
	_, port, _ := net.SplitHostPort(listenAddress)
	return net.JoinHostPort(host, port)
}

func listDataDirectories(file config.File) (directories []string) {
	switch file := file.(type) {
	case *config.Controller:
		directories = append(directories, file.DataDirectory)
	case *config.Node:
		for _, device := range file.Devices {
			directories = append(directories, device.ListDirectories()...)
		}
	}
	return directories
}

// prepareFiles finds the local mistakes before the cluster changes.
func (h *Host) prepareFiles() error {
	if err := config.CompleteTemplate(h.File, h.Flags); err != nil {
		return err
	}
	directories := append(listDataDirectories(h.File), h.Directory)
	if node, isNode := h.File.(*config.Node); isNode {
		directories = append(directories, node.StateDirectory)
	}
	for _, directory := range directories {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		probe, err := os.MkdirTemp(directory, ".probe")
		if err == nil {
			err = os.Remove(probe)
		}
		if err != nil {
			return fmt.Errorf("directory=%q is not writable: %w", directory, err)
		}
	}
	return nil
}

func (h *Host) writeFiles(membership *enrollment.Membership) (*JoinResult, error) {
	first := membership.Credentials[0]
	if controller, isController := h.File.(*config.Controller); isController {
		if controller.RPCAddress == defaultControllerAddress {
			controller.RPCAddress = getListenAddress(membership.Controllers[first.Peer().ID-1])
		}
		controller.AuthorityPath = AuthorityFileName
		if err := membership.Authority.Save(filepath.Join(h.Directory, AuthorityFileName)); err != nil {
			return nil, err
		}
	}
	result := &JoinResult{
		ClusterID: first.ClusterID(), ID: first.Peer().ID, Identity: first.Peer().String(), Name: h.Node.Name, Address: h.Node.Address,
	}
	for index, credentials := range membership.Credentials {
		role, file := credentials.Peer().Role, h.File
		if index > 0 {
			file = makeTemplate(role)
		}
		prefix := filepath.Join(h.Directory, role.String())
		file.SetCluster(config.Cluster{CredentialsPath: role.String() + ".pem", Controllers: membership.Controllers})
		set := catalog.ControllerSet{Version: membership.ControllerVersion, Addresses: membership.Controllers}
		var configured []string
		_, statErr := os.Stat(prefix + ".toml")
		if statErr != nil {
			configured = membership.Controllers
		}
		err := cmp.Or(controlapi.WriteDirectory(prefix+".pem", first.ClusterID(), set, configured), credentials.Save(prefix+".pem"))
		if err == nil && statErr != nil {
			err = saveNewConfiguration(prefix+".toml", file, membership)
		}
		if err != nil {
			return nil, err
		}
		result.Files = append(result.Files, prefix+".toml")
	}
	return result, nil
}

// saveNewConfiguration also permits the first start on the unused data directories of file.
func saveNewConfiguration(path string, file config.File, membership *enrollment.Membership) error {
	directories, err := listUnusedDirectories(membership, file)
	if err != nil {
		return err
	}
	for _, directory := range directories {
		if err := config.CreateEmptyMarker(directory); err != nil {
			return err
		}
	}
	return config.Save(path, file)
}

// CreateCluster makes a Host with rpc.RoleController the first controller of a new cluster. It writes the
// authority and the encryption keys, and returns the configuration files of the administrator and of the controller.
func (h *Host) CreateCluster(controllers []string) (adminPath, controllerPath string, err error) {
	if err := h.prepareFiles(); err != nil {
		return "", "", err
	}
	authority, err := CreateAuthority(h.Directory)
	if err != nil {
		return "", "", err
	}
	if err := CreateEncryptionKeys(h.Directory, h.File.(*config.Controller).MasterKeyPath, authority.ClusterID()); err != nil {
		return "", "", err
	}
	authority.Lifetime = h.File.(*config.Controller).GetCertificateLifetime()
	credentials, err := authority.Issue(controlapi.ControllerPeer(1))
	if err != nil {
		return "", "", err
	}
	result, err := h.writeFiles(&enrollment.Membership{
		Credentials: []*pki.Credentials{credentials}, Authority: authority, Controllers: controllers,
	})
	if err != nil {
		return "", "", err
	}
	adminPath, err = (&Issuer{Authority: authority, Controllers: controllers, Directory: h.Directory}).WriteAdminFiles()
	return adminPath, result.Files[0], err
}
