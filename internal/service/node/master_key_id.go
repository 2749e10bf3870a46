package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

// masterKeyIDKey holds the highest catalog.MasterKeyID under which the disk has served, big-endian. After a restore
// without the nodes' catalogs, nothing else shows that encryption was enabled, or the key rotated, since the backup.
var masterKeyIDKey = []byte{storage.PrefixNode, 'k'}

func readMasterKeyID(store storage.Store) (id catalog.MasterKeyID, _ error) {
	encoded, err := store.Get(masterKeyIDKey)
	if encoded != nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &id)
	}
	if err != nil {
		return 0, fmt.Errorf("read the master key ID: %w", err)
	}
	return id, nil
}

// addMasterKeyID adds the catalog's master key ID to batch, if store holds a lower one.
func (s *DiskSet) addMasterKeyID(batch *storage.Batch, store storage.Store) *storage.Batch {
	// An unreadable value counts as 0, and is replaced.
	stored, _ := readMasterKeyID(store)
	if current := s.environment.Maps.Current().MasterKey; current > stored {
		batch.Set(masterKeyIDKey, binary.BigEndian.AppendUint64(nil, uint64(current)))
	}
	s.formerKeys.addToBatch(batch, store, uint64(stored), uint64(s.environment.Maps.Current().MasterKey))
	return batch
}

// recordRotations stores each new master key ID on the disks, until ctx ends.
func (s *DiskSet) recordRotations(ctx context.Context, follower *controlapi.Follower) {
	for recorded := catalog.MasterKeyID(0); ; {
		m, err := follower.WaitUntil(ctx, func(m *catalog.Map) bool { return m.MasterKey > recorded })
		if err != nil {
			return
		}
		recorded = m.MasterKey
		if _, err := s.commitToDisks(s.ListDisks(), func(disk register.Disk) *storage.Batch {
			return s.addMasterKeyID(&storage.Batch{UsesReserve: true}, disk.Store)
		}); err != nil {
			slog.Warn("the disks will record the master key ID at their next start", "master_key_id", recorded.String(), "error", err)
		}
	}
}
