package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// LoadCredentials reads the credentials, and checks that they were issued for one of the roles in role and have not expired.
func (c Cluster) LoadCredentials(role rpc.Role) (*pki.Credentials, error) {
	return c.loadCredentials(role, nil)
}

// loadCredentials renews expired credentials with the result of loadAuthority, which may be nil.
func (c Cluster) loadCredentials(role rpc.Role, loadAuthority func() (*pki.Authority, error)) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(c.CredentialsPath)
	switch {
	case err != nil:
		return nil, err
	case credentials.Peer().Role&role == 0:
		return nil, fmt.Errorf("credentials=%q were issued to %v, expected role=%v", c.CredentialsPath, credentials.Peer(), role)
	case time.Until(credentials.ExpiresAt()) > time.Second:
		return credentials, nil
	case loadAuthority == nil:
		return nil, fmt.Errorf("credentials=%q expired at %v; check the clock, or obtain new ones with `ringstore join %v`",
			c.CredentialsPath, credentials.ExpiresAt(), credentials.Peer().Role)
	}
	authority, err := loadAuthority()
	if err != nil {
		return nil, fmt.Errorf("renew the expired credentials=%q: %w", c.CredentialsPath, err)
	}
	return credentials, credentials.Renew(authority.MakeSigner(credentials.Peer()))
}

// LoadAdminCredentials renews expired credentials if the file names the authority.
func (a Admin) LoadAdminCredentials() (*pki.Credentials, error) {
	if a.AuthorityPath == "" {
		return a.LoadCredentials(rpc.OperatorRoles)
	}
	return a.loadCredentials(rpc.OperatorRoles, func() (*pki.Authority, error) { return pki.LoadAuthority(a.AuthorityPath) })
}

// MasterKeyFileName is the default name of a controller's master key.
const MasterKeyFileName = "master.key"

// GetMasterKeyPath applies the default of MasterKeyPath.
func (c *Controller) GetMasterKeyPath() string {
	return cmp.Or(c.MasterKeyPath, filepath.Join(filepath.Dir(c.AuthorityPath), MasterKeyFileName))
}

// isMasterKeyInDataDirectory does not resolve symbolic links.
func (c *Controller) isMasterKeyInDataDirectory() bool {
	// Abs fails only without a working directory, and so does the later use of a relative path.
	directory, _ := filepath.Abs(c.DataDirectory)
	path, _ := filepath.Abs(c.GetMasterKeyPath())
	return strings.HasPrefix(path, directory+string(filepath.Separator))
}

// LoadIdentity returns the credentials, renewed if they have expired, and the authority.
func (c *Controller) LoadIdentity() (*pki.Credentials, *pki.Authority, error) {
	authority, err := pki.LoadAuthority(c.AuthorityPath)
	if err != nil {
		return nil, nil, err
	}
	authority.Lifetime = c.GetCertificateLifetime()
	credentials, err := c.loadCredentials(rpc.RoleController, func() (*pki.Authority, error) { return authority, nil })
	if err == nil {
		err = credentials.CheckIssuer(authority)
	}
	return credentials, authority, err
}
