package scenario

import (
	"os"
	"path/filepath"

	"ringstore/internal/cluster/config"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/devcluster"
)

func (o *operator) getKeyPath(name string) string {
	return filepath.Join(filepath.Dir(o.cluster.Describe().AdminConfigPath), name)
}

func (o *operator) rotateMasterKey() error {
	return o.planCommand("encryption", "rotate", o.getKeyPath(admin.RecoveryKeyFileName))()
}

// recoverMasterKey loses the controllers' state and their master key, which is newer than the backup.
func (o *operator) recoverMasterKey() error {
	deleteKey := func() error { return os.Remove(o.getKeyPath(config.MasterKeyFileName)) }
	return o.runSteps(o.rotateMasterKey, planEach((*devcluster.Process).Kill, o.cluster.Controllers()...), deleteKey,
		o.restoreBackup, o.rotateMasterKey, o.waitUntilSafe, o.backUpControllers)
}
