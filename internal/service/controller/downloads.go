package controller

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	maxDownloadCount    = 6
	downloadIdleTimeout = 30 * time.Second
)

type downloadKind uint8

const (
	completeCatalog downloadKind = iota
	catalogWithoutSecrets
	stateBackup
)

// downloadCache shares one encoding among all processes that fetch it.
type downloadCache struct {
	mutex sync.Mutex
	// entries is ordered by age.
	entries []*download
}

type download struct {
	kind downloadKind
	// id is the revision of a catalog. It is random for a backup, which differs within one revision.
	id      catalog.Revision
	getData func() []byte
	usedAt  time.Time
}

// find returns the newest entry of kind whose ID is usable. If there is none, it adds and returns fallback,
// which may be nil.
func (c *downloadCache) find(kind downloadKind, isUsable func(catalog.Revision) bool, fallback *download) *download {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range slices.Backward(c.entries) {
		if entry.kind == kind && isUsable(entry.id) {
			entry.usedAt = time.Now()
			return entry
		}
	}
	if fallback != nil {
		c.entries = append(slices.Delete(c.entries, 0, max(0, len(c.entries)+1-maxDownloadCount)), fallback)
	}
	return fallback
}

func (c *downloadCache) removeIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry *download) bool { return time.Since(entry.usedAt) > downloadIdleTimeout })
}

// continueDownload returns a chunk after the first.
func (c *downloadCache) continueDownload(kind downloadKind, request *controlapi.SnapshotRequest) (*controlapi.SnapshotReply, error) {
	entry := c.find(kind, func(id catalog.Revision) bool { return id == request.Revision }, nil)
	if entry == nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "snapshot=%d is no longer cached; start again at offset 0", request.Revision)
	}
	return entry.readChunk(request.Offset)
}

func (d *download) readChunk(offset int) (*controlapi.SnapshotReply, error) {
	data := d.getData()
	if offset < 0 || offset > len(data) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "offset=%d is outside snapshot_size=%d", offset, len(data))
	}
	end := min(offset+controlapi.ChunkSize, len(data))
	return &controlapi.SnapshotReply{Revision: d.id, Data: data[offset:end], IsLast: end == len(data)}, nil
}

func (l *leader) fetchSnapshot(caller rpc.Peer, request *controlapi.SnapshotRequest) (*controlapi.SnapshotReply, error) {
	if err := l.checkTrusted(); err != nil {
		return nil, err
	}
	if !caller.Role.IsOperator() && l.isUnconfirmed() {
		return nil, controlapi.ErrUnconfirmed
	}
	kind, current := completeCatalog, l.machine.getMap()
	encode := func() []byte { return current.Snapshot().Append(nil) }
	if !controlapi.MayReadSecrets(caller.Role) {
		kind, encode = catalogWithoutSecrets, func() []byte { return current.Snapshot().WithoutSecrets().Append(nil) }
	}
	if request.Offset != 0 {
		return l.downloads.continueDownload(kind, request)
	}
	isRecent := func(revision catalog.Revision) bool {
		return revision >= current.Revision || l.machine.history.ListDeltas(revision, current.Revision, caller.Role) != nil
	}
	return l.downloads.find(kind, isRecent, &download{kind, current.Revision, sync.OnceValue(encode), time.Now()}).readChunk(0)
}

func (l *leader) fetchBackup(caller rpc.Peer, request *controlapi.SnapshotRequest) (*controlapi.SnapshotReply, error) {
	if request.Offset != 0 {
		return l.downloads.continueDownload(stateBackup, request)
	}
	if err := l.reads.Run(); err != nil {
		return nil, err
	}
	if l.machine.getMap().Revision == 0 {
		return nil, rpc.Errorf(rpc.CodeConflict, "the cluster is not initialized, so there is nothing to back up")
	}
	l.logger.Info("backup exported", "caller", caller.String(), "revision", l.machine.getMap().Revision)
	backup := &download{stateBackup, catalog.Revision(sched.System{}.Uint64()), sync.OnceValue(l.machine.takeSnapshot().Encode), time.Now()}
	return l.downloads.find(stateBackup, func(catalog.Revision) bool { return false }, backup).readChunk(0)
}
