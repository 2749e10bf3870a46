package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/notification"
	"ringstore/internal/transport/rpc"
)

const (
	keyExchangeInterval = time.Second
	keyExchangeTimeout  = 2 * time.Second
	// maxRotationSecretCount bounds one entry of the Raft log.
	maxRotationSecretCount = 1024
)

var errKeyNotStored = rpc.Errorf(rpc.CodeInvalid, "store the master key")

// exchangeMasterKeyMethod returns the merge of both controllers' keys, once the receiver has stored it.
var exchangeMasterKeyMethod = rpc.NewMethod[controlapi.EncodedMasterKey, controlapi.EncodedMasterKey](controlapi.FirstInternalMethod+8,
	"controller.exchange_master_key", rpc.RoleController)

func (c *controller) serveMasterKey(mux *rpc.Mux) {
	exchangeMasterKeyMethod.Handle(mux, func(_ rpc.Peer, request *controlapi.EncodedMasterKey) (*controlapi.EncodedMasterKey, error) {
		err := c.mergeMasterKey(request)
		return c.encodeMasterKey(c.masterKey.Key()), err
	})
	handleOnLeader(c, mux, controlapi.InstallMasterKeyMethod, (*leader).installMasterKey)
	handleOnLeader(c, mux, controlapi.FetchMasterKeyMethod, (*leader).fetchMasterKey)
}

func (c *controller) encodeMasterKey(key keyring.MasterKey) *controlapi.EncodedMasterKey {
	return &controlapi.EncodedMasterKey{PEM: key.Encode(c.options.Credentials.ClusterID())}
}

// mergeMasterKey fails with errKeyNotStored if the key is valid, and only in memory.
func (c *controller) mergeMasterKey(encoded *controlapi.EncodedMasterKey) error {
	key, err := keyring.DecodeMasterKey(encoded.PEM, c.options.Credentials.ClusterID())
	if err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "store the master key: %v", err)
	}
	if err := c.masterKey.Merge(key); err != nil {
		return fmt.Errorf("%w: %w", errKeyNotStored, err)
	}
	return nil
}

// exchangeMasterKey sends request to the controller with id, and merges its key into that of the leader.
func (l *leader) exchangeMasterKey(id uint32, request *controlapi.EncodedMasterKey) (err error) {
	reply := request
	if id != l.id {
		reply, err = exchangeMasterKeyMethod.Call(sched.System{}, l.endpoint, controlapi.ControllerPeer(id), request,
			time.Now().Add(keyExchangeTimeout))
	}
	if err != nil {
		return err
	}
	// The leader's own exchange reports that it cannot store the key.
	if err := l.mergeMasterKey(reply); id == l.id || !errors.Is(err, errKeyNotStored) {
		return err
	}
	return nil
}

type keyExchangeError struct {
	address string
	err     error
}

// exchangeMasterKeys sends the key to every controller, and merges theirs into it. It returns the key that it has sent,
// the controllers that have stored that, and an error for each other one.
func (l *leader) exchangeMasterKeys() (sent keyring.MasterKey, holderIDs []uint32, failures []error) {
	sent = l.masterKey.Key()
	request, set := l.encodeMasterKey(sent), l.directory.Current()
	ids := set.ListIDs()
	errs := make([]error, len(ids))
	sched.ForEach(sched.System{}, len(ids), len(ids), func(index int) { errs[index] = l.exchangeMasterKey(ids[index], request) })
	var exchangeErrors []keyExchangeError
	for index, id := range ids {
		if errs[index] == nil {
			holderIDs = append(holderIDs, id)
			continue
		}
		exchangeErrors = append(exchangeErrors, keyExchangeError{set.FindAddress(id), errs[index]})
		failures = append(failures, fmt.Errorf("controller %s: %w", set.FindAddress(id), errs[index]))
	}
	l.keyExchangeErrors.Store(&exchangeErrors)
	return sent, holderIDs, failures
}

// collectMasterKey returns the key for a new or restored catalog. Only all controllers together can show that there is none.
func (l *leader) collectMasterKey() (keyring.MasterKey, error) {
	if l.options.MasterKeyPath == "" {
		return keyring.MasterKey{}, nil
	}
	_, _, failures := l.exchangeMasterKeys()
	key := l.masterKey.Key()
	if key.ID() == 0 && len(failures) > 0 {
		return key, rpc.Errorf(rpc.CodeConflict, "start every controller, because one may hold the master key: %v", errors.Join(failures...))
	}
	return key, nil
}

// runKeyExchanges supplies the key to controllers that are new or were down, and completes an interrupted rotation.
func (l *leader) runKeyExchanges() {
	for isLeading := true; isLeading; isLeading = sched.SleepContext(l.lifetime, keyExchangeInterval) {
		// The status reports a failed exchange, and the next pass repeats a failed proposal.
		_ = l.publishMasterKey()
	}
}

// publishMasterKey makes the latest generation current, once a majority of the controllers has stored it.
func (l *leader) publishMasterKey() error {
	key, holderIDs, failures := l.exchangeMasterKeys()
	if !isVoterMajority(holderIDs, l.listVoterIDs()) {
		return rpc.Errorf(rpc.CodeConflict, "most controllers have not stored master_key_id=%v, which takes effect when they have: %v",
			key.ID(), errors.Join(failures...))
	}
	if m := l.machine.getMap(); m.ClusterVersion < rpc.MinClusterVersion || state.PlanRotation(m, key, 1) == nil {
		return nil
	}
	l.sealingMutex.Lock()
	defer l.sealingMutex.Unlock()
	for {
		rotation := state.PlanRotation(l.machine.getMap(), key, maxRotationSecretCount)
		if rotation == nil {
			return nil
		}
		if _, err := l.propose(state.Command{Rotate: rotation}); err != nil {
			return err
		}
	}
}

// adoptMasterKeyID makes id, which a starting disk holds, current if a restore has lost it. Otherwise new writes would be
// plaintext, or would use a key that a rotation has replaced.
func (l *leader) adoptMasterKeyID(id catalog.MasterKeyID) error {
	if id <= l.machine.getMap().MasterKey {
		return nil
	}
	l.sealingMutex.Lock()
	defer l.sealingMutex.Unlock()
	if id <= l.machine.getMap().MasterKey {
		return nil
	}
	_, err := l.propose(state.Command{Rotate: &state.Rotation{MasterKey: id}})
	l.logger.Warn("a disk names a later master key than the catalog", "master_key_id", id.String(), "error", err)
	return err
}

// checkMayInstallKey permits an installation before a restore, whose first revision then names the key.
func (l *leader) checkMayInstallKey(caller rpc.Peer, authorityProof []byte) error {
	if l.machine.getMap().Revision == 0 {
		return l.checkMayBootstrap(caller, authorityProof)
	}
	_, err := l.answerIdentityQuery(caller, &controlapi.IdentityQuery{Identity: caller.String()})
	return cmp.Or(err, l.checkTrusted(), l.checkMinClusterVersion(l.machine.getMap()))
}

func (l *leader) installMasterKey(caller rpc.Peer, request *controlapi.EncodedMasterKey) (*controlapi.ChangeReply, error) {
	if err := l.checkMayInstallKey(caller, request.AuthorityProof); err != nil {
		return nil, err
	}
	if err := l.declareKeysLost(request.LostKeyIDs); err != nil {
		return nil, err
	}
	err := l.mergeMasterKey(request)
	if err == nil || errors.Is(err, errKeyNotStored) {
		err = l.publishMasterKey()
	}
	l.logger.Info("master key installation", "caller", caller.String(), "master_key_id", l.masterKey.Key().ID().String(), "error", err)
	if err != nil || l.machine.getMap().Revision == 0 {
		return &controlapi.ChangeReply{}, err
	}
	return l.waitForNodes(state.Result{Revision: l.machine.getMap().Revision, IsRestricting: true})
}

func (l *leader) fetchMasterKey(caller rpc.Peer, _ *rpc.Empty) (*controlapi.EncodedMasterKey, error) {
	return keyring.AnswerFetch(l.masterKey.Key(), l.machine.getMap(), caller)
}

// proposeAccessKey is propose for the creation of a tenant, an access key, a target or an import. It seals the secret first.
func (l *leader) proposeAccessKey(command state.Command) (state.Result, error) {
	l.sealingMutex.RLock()
	defer l.sealingMutex.RUnlock()
	accessKey, checkSecret := command.Administer.CreateAccessKey, state.CheckSecret
	if creation := command.Administer.CreateTenant; creation != nil {
		accessKey = &creation.AccessKey
	} else if change := command.Administer.ChangeImport; accessKey == nil && change.StartsWithCredential() {
		accessKey, checkSecret = change.Start.Credential, state.CheckTargetCredential
	} else if target := command.Administer.PutTarget; accessKey == nil {
		accessKey, checkSecret = target.Credential, state.CheckTargetCredential
		if err := l.inheritTargetAuthority(target); err != nil {
			return state.Result{}, err
		}
	}
	accessKey.SealedSecret, accessKey.CreatedAt = nil, 0
	if command.Administer.CreateAccessKey != nil || command.Administer.CreateTenant != nil {
		accessKey.CreatedAt = l.getReferenceTime()
	}
	if id := l.machine.getMap().MasterKey; id != 0 {
		sealed, err := l.masterKey.Key().SealSecret(id, accessKey)
		if err := cmp.Or(checkSecret(accessKey), err); err != nil {
			return state.Result{}, err
		}
		*accessKey = *sealed
	}
	return l.propose(command)
}

// inheritTargetAuthority edits the plaintext credential of target. An administrator cannot read the address that it replaces.
func (l *leader) inheritTargetAuthority(target *catalog.Target) (err error) {
	if replaced := l.machine.getMap().FindTargetByName(target.Name); replaced != nil && replaced.Credential != nil {
		target.Credential.Secret, err = notification.InheritAuthority(target.Credential.Secret, func() (string, error) {
			return l.masterKey.Key().OpenSecret(replaced.Credential)
		})
	}
	return err
}

// proposeCatalog is propose for an initialization or a restore. If the controllers have a master key, the first revision names it.
func (l *leader) proposeCatalog(command state.Command) (state.Result, error) {
	key, err := l.collectMasterKey()
	if err == nil && key.ID() == 0 && command.Initialize != nil && command.Initialize.Spec.NeedsMasterKey {
		err = rpc.Errorf(rpc.CodeConflict, "no controller has the master key, so the cluster would store plaintext: "+
			"copy master.key from `cluster create` to one, or run `ringstore encryption rotate recovery.key`")
	}
	if key.ID() != 0 {
		if command.Initialize != nil {
			command.Initialize.MasterKey = uint64(key.ID())
		} else {
			command.Restore, err = state.SealRestore(command.Restore, key)
		}
	}
	if err != nil {
		return state.Result{}, err
	}
	return l.propose(command)
}

func (l *leader) describeEncryption(status *controlapi.Status, m *catalog.Map) {
	if m.MasterKey == 0 {
		return
	}
	status.MasterKeyID = m.MasterKey.String()
	if id := l.masterKey.Key().FindMissingKey(m); id != 0 {
		status.MissingKeyID = id.String()
	}
	for _, id := range l.listMissingFormerKeys() {
		if !accessState(l, func(s *state.State) bool { return s.IsMasterKeyLost(id) }) {
			status.MissingFormerKeyIDs = append(status.MissingFormerKeyIDs, id.String())
		}
	}
	if errs := l.keyExchangeErrors.Load(); errs != nil {
		for _, failure := range *errs {
			if rpc.GetCode(failure.err) == rpc.CodeInvalid {
				status.MasterKeyErrors = append(status.MasterKeyErrors, fmt.Sprintf("%s (%v)", failure.address, failure.err))
			}
		}
	}
}
