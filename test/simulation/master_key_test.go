package simulation

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// oracleKeyring derives the key of every generation for the history, which writes nothing.
type oracleKeyring struct {
	encryption.Keyring
	master keyring.MasterKey
}

func (k oracleKeyring) GetKey(tenant uint64, id encryption.KeyID) (encryption.WrappingKey, error) {
	key, err := k.master.DeriveTenantKey(catalog.MasterKeyID(binary.BigEndian.Uint64(id[:])), tenant)
	return encryption.NewWrappingKey(&key), err
}

// enableEncryption applies to the gateways that start afterwards.
func (c *cluster) enableEncryption() {
	c.history.keyring = oracleKeyring{master: new(keyring.RecoveryKey).DeriveMasterKey(math.MaxUint32)}
	c.controllers.rotateMasterKey()
}

func (c *controllers) rotateMasterKey() bool {
	if c.leader == nil {
		return false
	}
	c.masterKey = new(keyring.RecoveryKey).DeriveMasterKey(c.masterKey.ID().Generation() + 1 + c.world.Random.Uint32N(1<<20))
	testutil.MustSucceed(c.applyCommand(state.Command{Rotate: state.PlanRotation(c.getMap(), c.masterKey, math.MaxInt)}))
	return true
}

func (l *leader) fetchMasterKey(caller rpc.Peer, _ *rpc.Empty) (*controlapi.EncodedMasterKey, error) {
	l.controllers.Counts["encryption.key_fetch"]++
	return keyring.AnswerFetch(l.controllers.masterKey, l.state.Map(), caller)
}

func TestEncryptedOperator(t *testing.T) {
	t.Parallel()
	restoreAfterRotation := func(o *operator) bool { return o.controllers.rotateMasterKey() && o.restoreControllers() }
	simtest.RunSeeds(t, 12, func(seed uint64) (map[string]int, error) {
		return runOperatorWith(seed, (*cluster).enableEncryption, []procedure{
			{name: "restore_after_rotation", run: restoreAfterRotation}, {name: "replace_disks", run: (*operator).replaceDisks},
			{name: "restore_trash", run: (*operator).restoreTrash},
		})
	}, "procedure.restore_after_rotation", "procedure.replace_disks", "procedure.restore_trash", "encryption.cluster_key")
}

func TestBackupWithoutEncryptionLosesNoGeneration(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup := s.cluster.controllers.state.Snapshot().Encode()
		s.enableEncryption()
		var keys []catalog.Key
		for writer := s.startGateway(func(*gateway) {}); len(keys) < 12; s.cluster.controllers.rotateMasterKey() {
			key := catalog.MakeObjectKey(s.key.Bucket(), fmt.Sprint("generation-", len(keys)))
			writer.runTask(func() { writer.requireCode(writer.putObject(key, 100, object.PutInput{}), "") })
			keys = append(keys, key)
		}
		sealed := testutil.MustSucceed(state.SealRestore(backup, s.cluster.controllers.masterKey))
		s.restoreWithoutNodeCatalogs(testutil.MustSucceed(state.Decode(sealed)))
		s.runUntil(time.Minute, startObserver(s.cluster).expectSafeReport())
		s.stopHosts(2)
		reader := s.startGateway(func(*gateway) {})
		reader.runTask(func() {
			for _, key := range keys {
				reader.requireCode(reader.getObject(key, "", 0), "")
			}
		})
	})
}
