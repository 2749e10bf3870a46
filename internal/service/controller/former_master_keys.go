package controller

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// listMissingFormerKeys returns the keys of earlier recovery keys that the disks have recorded and the leader lacks.
// Objects may still use them, although the catalog names none.
func (l *leader) listMissingFormerKeys() (missing []catalog.MasterKeyID) {
	for _, id := range accessState(l, func(*state.State) []uint64 { return l.monitor.ListFormerMasterKeys() }) {
		if !l.masterKey.Key().CoversKey(catalog.MasterKeyID(id)) {
			missing = append(missing, catalog.MasterKeyID(id))
		}
	}
	return missing
}

// declareKeysLost removes missing keys from the status. It deletes nothing, and their recovery key still restores them.
func (l *leader) declareKeysLost(names []string) error {
	if len(names) == 0 {
		return nil
	}
	l.sealingMutex.Lock()
	defer l.sealingMutex.Unlock()
	m, missing := l.machine.getMap(), l.listMissingFormerKeys()
	rotation := &state.Rotation{MasterKey: m.MasterKey}
	for _, name := range names {
		index := slices.IndexFunc(missing, func(id catalog.MasterKeyID) bool { return id.String() == name })
		if index < 0 {
			return rpc.Errorf(rpc.CodeInvalid, "master_key_id=%q is not among the missing keys of earlier recovery keys, %v", name, missing)
		}
		rotation.LostKeys = append(rotation.LostKeys, missing[index])
	}
	_, err := l.propose(state.Command{Rotate: rotation})
	return err
}
