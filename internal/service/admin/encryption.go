package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
)

// RecoveryKeyFileName is the file that CreateEncryptionKeys writes beside config.MasterKeyFileName.
const RecoveryKeyFileName = "recovery.key"

// openRecoveryKey creates the key unless path holds one, so that an interrupted command can be repeated.
func openRecoveryKey(path, clusterID string) (*keyring.RecoveryKey, error) {
	key, err := keyring.CreateRecoveryKey(path, clusterID)
	if errors.Is(err, fs.ErrExist) {
		return keyring.LoadRecoveryKey(path, clusterID)
	}
	return key, err
}

// CreateEncryptionKeys writes the recovery key and the first master key of a new cluster to directory.
// masterKeyPath, unless it is empty, overrides the location of the master key.
func CreateEncryptionKeys(directory, masterKeyPath, clusterID string) error {
	file, err := keyring.OpenFile(cmp.Or(masterKeyPath, filepath.Join(directory, config.MasterKeyFileName)), clusterID)
	if err != nil {
		return err
	}
	recoveryKey, err := openRecoveryKey(filepath.Join(directory, RecoveryKeyFileName), clusterID)
	if err != nil {
		return err
	}
	// No generation precedes the first, so it needs no clock.
	return file.Merge(recoveryKey.DeriveMasterKey(1))
}

// RotationOptions selects the next master key.
type RotationOptions struct {
	RecoveryKeyPath string
	// IsNewRecoveryKey permits another recovery key than the current one, and creates a missing file.
	IsNewRecoveryKey bool
	// LostKeyIDs has missing keys of earlier recovery keys, which the status then no longer reports.
	LostKeyIDs []string
}

// fetchEncryptionState returns an empty Map if the controllers await their initialization or restore.
func (c *Client) fetchEncryptionState(ctx context.Context) (*catalog.Map, *controlapi.Status, error) {
	status, err := c.GetStatus()
	if err != nil || status.Revision == 0 {
		return catalog.NewMap(), status, err
	}
	m, err := c.FetchMap(ctx)
	return m, status, err
}

// EnableEncryption creates the recovery key at path and installs the first master key. In a cluster that has one, it
// accepts only the current recovery key.
func (c *Client) EnableEncryption(ctx context.Context, path string) (catalog.MasterKeyID, error) {
	m, _, err := c.fetchEncryptionState(ctx)
	if err != nil {
		return 0, err
	}
	id, err := c.RotateMasterKey(ctx, RotationOptions{RecoveryKeyPath: path, IsNewRecoveryKey: m.MasterKey == 0})
	if m.MasterKey != 0 && errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("encryption is already enabled, with master_key_id=%v", m.MasterKey)
	}
	return id, err
}

// RotateMasterKey installs a master key of a new generation. That derives all earlier ones, so this also replaces a lost key.
func (c *Client) RotateMasterKey(ctx context.Context, options RotationOptions) (catalog.MasterKeyID, error) {
	m, status, err := c.fetchEncryptionState(ctx)
	if err != nil {
		return 0, err
	}
	generation := max(status.ReferenceTime/time.Second.Milliseconds(), int64(m.MasterKey.Generation())+1)
	if generation >= math.MaxUint32 {
		return 0, fmt.Errorf("generation=%d would leave no later one", generation)
	}
	loadKey := keyring.LoadRecoveryKey
	if options.IsNewRecoveryKey {
		loadKey = openRecoveryKey
	}
	recoveryKey, err := loadKey(options.RecoveryKeyPath, c.credentials.ClusterID())
	if err != nil {
		return 0, err
	}
	if m.MasterKey != 0 && !options.IsNewRecoveryKey && recoveryKey.Fingerprint() != m.MasterKey.Fingerprint() {
		return 0, fmt.Errorf("path=%q holds the recovery key with fingerprint=%08x, expected %08x; pass --new-recovery-key to change to it",
			options.RecoveryKeyPath, recoveryKey.Fingerprint(), m.MasterKey.Fingerprint())
	}
	key := recoveryKey.DeriveMasterKey(uint32(generation))
	_, err = c.InstallMasterKey(key.Encode(c.credentials.ClusterID()), options.LostKeyIDs...)
	// The next rotation gets a later generation from the clock alone, as it must on controllers without a catalog.
	sched.SleepContext(ctx, time.Second)
	return key.ID(), err
}

func (r *Report) assessEncryption() {
	if r.MissingKeyID != "" {
		r.addFinding(HealthCritical, "master_key_missing",
			fmt.Sprintf("the controllers lack master key %s, so only running gateways can decrypt", r.MissingKeyID),
			"keep the nodes running, and run `ringstore encryption rotate RECOVERY_KEY_FILE`")
	} else {
		r.addNames(HealthCritical, "master_key_missing", "earlier master keys that the controllers lack, and that objects may use",
			r.MissingFormerKeyIDs, "run `ringstore encryption rotate --new-recovery-key FILE` with each of their recovery keys and then with "+
				"the newest; if one is lost permanently, rotate with `--lost-key ID`")
	}
	r.addNames(HealthAttention, "master_key_not_stored", "controllers that cannot store the master key", r.MasterKeyErrors,
		"make the directory writable, or delete a corrupt file: the other controllers supply the key")
}
