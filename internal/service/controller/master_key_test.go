package controller

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func startClusterWithKeyFiles(t *testing.T) *testCluster {
	c := startCluster(t, 3, func(options *Options) {
		options.ElectionTimeout, options.MasterKeyPath = testElectionTimeout, options.DataDirectory+"-keys/master.key"
		testutil.RequireNoError(t, os.MkdirAll(options.DataDirectory+"-keys", 0o700))
	})
	c.waitForVoters(1, 2, 3)
	return c
}

func (c *testCluster) installMasterKey() {
	key := (&keyring.RecoveryKey{Root: encryption.Key{1}}).DeriveMasterKey(1)
	testutil.MustSucceed(c.admin.InstallMasterKey(key.Encode(c.authority.ClusterID())))
}

func TestInitializationNeedsTheMasterKey(t *testing.T) {
	t.Parallel()
	c, spec := startClusterWithKeyFiles(t), statetest.MakeClusterSpec(5, 16)
	spec.NeedsMasterKey = true
	_, err := c.admin.Administer(controlapi.AdminChange{Initialize: &spec})
	requireCode(t, err, rpc.CodeConflict)
	c.installMasterKey()
	c.administer(controlapi.AdminChange{Initialize: &spec})
}

func TestControllerThatMissedTheRotationErasesPlaintextSecrets(t *testing.T) {
	t.Parallel()
	c := startClusterWithKeyFiles(t)
	secret, ids := []byte(c.initialize(5, 16).Secret), c.listByRole()
	holdsSecret := func(id uint32) (found bool) {
		testutil.RequireNoError(t, filepath.WalkDir(c.getDirectory(controlapi.ControllerPeer(id)), func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // A directory, or a file that has just been replaced, has no content.
			found = found || bytes.Contains(content, secret)
			return nil
		}))
		return found
	}
	testutil.WaitUntil(t, testTimeout, "the follower stored the secret", func() bool { return holdsSecret(ids[2]) })
	c.stopControllers(ids[2])
	c.installMasterKey()
	testutil.WaitUntil(t, testTimeout, "the others erased the secret", func() bool { return !holdsSecret(ids[0]) && !holdsSecret(ids[1]) })
	c.startControllers(ids[2])
	testutil.WaitUntil(t, testTimeout, "the follower erased the secret", func() bool { return !holdsSecret(ids[2]) })
}

func TestLeaderUsesAMasterKeyThatOnlyTheOthersHaveStored(t *testing.T) {
	t.Parallel()
	c := startClusterWithKeyFiles(t)
	c.initialize(5, 16)
	leaderID := c.listByRole()[0]
	testutil.RequireNoError(t, os.Mkdir(c.makeOptions(leaderID).MasterKeyPath, 0o700))
	c.installMasterKey()
	testutil.MustSucceed(c.admin.CreateTenant("sealed"))
	c.waitForStatus("only the broken controller was reported", func(status *controlapi.Status) bool { return len(status.MasterKeyErrors) == 1 })
}
