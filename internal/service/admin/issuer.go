package admin

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// AuthorityFileName is the file that CreateAuthority writes.
const AuthorityFileName = "authority.pem"

// Issuer writes the credentials and configuration files of a cluster's processes to Directory.
type Issuer struct {
	Authority   *pki.Authority
	Controllers []string
	// ControllerVersion is the catalog.ControllerSet.Version of Controllers.
	ControllerVersion uint64
	Directory         string
	// masterKeyPath is where `cluster create` has written the master key, if this is its machine.
	masterKeyPath string
}

// CreateAuthority creates the certificate authority of a new cluster in directory. It never replaces one.
func CreateAuthority(directory string) (*pki.Authority, error) {
	path := filepath.Join(directory, AuthorityFileName)
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("path=%q already holds the certificate authority of a cluster", path)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(pki.NewClusterID())
	if err != nil {
		return nil, err
	}
	return authority, authority.Save(path)
}

// OpenIssuer loads the authority that the Client's configuration names, and creates directory.
func (c *Client) OpenIssuer(directory string) (*Issuer, error) {
	if c.configuration.AuthorityPath == "" {
		return nil, errors.New(`issuing credentials requires the key "authority" in the configuration file`)
	}
	authority, err := pki.LoadAuthority(c.configuration.AuthorityPath)
	if err == nil {
		err = c.credentials.CheckIssuer(authority)
	}
	if err != nil {
		return nil, err
	}
	// The administrator's certificate has the controllers' certificate_lifetime, because they issue and renew it.
	authority.InheritLifetime(c.credentials)
	set := c.Directory().Current()
	masterKeyPath := filepath.Join(filepath.Dir(c.configuration.AuthorityPath), config.MasterKeyFileName)
	return &Issuer{authority, set.Addresses, set.Version, directory, masterKeyPath}, os.MkdirAll(directory, 0o700)
}

// WithNonce returns a copy of i whose certificates hold the catalog.Node.Nonce nonce.
func (i *Issuer) WithNonce(nonce uint64) *Issuer {
	return &Issuer{i.Authority.WithNonce(nonce), i.Controllers, i.ControllerVersion, i.Directory, i.masterKeyPath}
}

// WriteFiles writes new credentials of peer to NAME.pem, and file, completed with them, to NAME.toml,
// whose path it returns. The two files can be moved together.
func (i *Issuer) WriteFiles(name string, peer rpc.Peer, file config.File) (string, error) {
	if !filepath.IsLocal(name) {
		return "", fmt.Errorf("name=%q is outside output_directory=%q", name, i.Directory)
	}
	credentials, err := i.Authority.Issue(peer)
	if err != nil {
		return "", err
	}
	prefix := filepath.Join(i.Directory, name)
	if err := os.MkdirAll(filepath.Dir(prefix), 0o700); err != nil {
		return "", err
	}
	set := catalog.ControllerSet{Version: i.ControllerVersion, Addresses: i.Controllers}
	directoryErr := controlapi.WriteDirectory(prefix+".pem", credentials.ClusterID(), set, i.Controllers)
	if err := cmp.Or(directoryErr, credentials.Save(prefix+".pem")); err != nil {
		return "", err
	}
	file.SetCluster(config.Cluster{CredentialsPath: filepath.Base(name) + ".pem", Controllers: i.Controllers})
	return prefix + ".toml", config.Save(prefix+".toml", file)
}

// WriteAdminFiles writes the files of an administrator who holds the authority in Directory.
func (i *Issuer) WriteAdminFiles() (string, error) {
	return i.WriteFiles("admin", pki.NewIdentity(rpc.RoleAdmin), &config.Admin{AuthorityPath: AuthorityFileName})
}
