package controlapi

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

func TestDirectoryKeepsTheNewestSetUnlessTheConfigurationIsEdited(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.pem")
	createCredentials := func() *pki.Credentials {
		authority := testutil.MustSucceed(pki.NewAuthority(pki.NewClusterID()))
		testutil.RequireNoError(t, testutil.MustSucceed(authority.Issue(rpc.Peer{Role: rpc.RoleAdmin})).Save(path))
		return testutil.MustSucceed(pki.LoadCredentials(path))
	}
	requireAddresses := func(description string, d *Directory, expected []string) {
		t.Helper()
		if actual := d.Current().Addresses; !slices.Equal(actual, expected) {
			t.Fatalf("%s: addresses=%q, expected %q", description, actual, expected)
		}
	}
	credentials, configured, edited := createCredentials(), []string{"a:1"}, []string{"c:1"}
	learned := catalog.ControllerSet{Version: 7, Addresses: []string{"", "b:1"}}
	d := OpenDirectory(credentials, configured)
	d.Adopt(learned)
	d.AdoptFromController(catalog.ControllerSet{Version: 6, Addresses: configured})
	d.Save()
	requireAddresses("a restart", OpenDirectory(credentials, configured), learned.Addresses)

	d = OpenDirectory(credentials, edited)
	d.Adopt(learned)
	requireAddresses("an edit and the stored catalog", d, edited)
	d.AdoptFromController(learned)
	requireAddresses("an edit and a running controller", d, learned.Addresses)

	testutil.RequireNoError(t, WriteDirectory(path, credentials.ClusterID(), learned, learned.Addresses))
	requireAddresses("an edit before the first use", OpenDirectory(credentials, edited), edited)
	testutil.RequireNoError(t, WriteDirectory(path, credentials.ClusterID(), learned, nil))
	requireAddresses("a join that keeps the configuration", OpenDirectory(credentials, configured), learned.Addresses)
	requireAddresses("an edit after that join", OpenDirectory(credentials, edited), edited)
	requireAddresses("another cluster", OpenDirectory(createCredentials(), configured), configured)
	testutil.RequireNoError(t, os.WriteFile(path+directorySuffix, []byte("{"), 0o600))
	requireAddresses("a damaged file", OpenDirectory(credentials, configured), configured)
}
