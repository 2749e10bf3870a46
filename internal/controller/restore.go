package controller

import (
	"strings"
	"sync"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/controller/state"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

const (
	// maxUploadSize covers two rings of ring.MaxPartitionCount partitions.
	maxUploadSize     = 1 << 30
	uploadIdleTimeout = 5 * time.Second
	// offerTimeout is the time that a restore waits for the nodes, each of which polls once a second.
	offerTimeout     = 4 * time.Second
	maxReportedNames = 10
)

// restoration collects a backup and the newest catalog of any node, while the cluster is not
// initialized. Nodes offer their revisions with their polls, so that this also reaches nodes that
// the backup does not know and nodes that are waiting to start.
type restoration struct {
	mutex   sync.Mutex
	offers  map[ring.NodeID]control.PollRequest
	uploads map[rpc.Role][]byte
	// backup and newest are nil until an administrator has uploaded a backup.
	backup []byte
	newest *catalog.Map
	// uploader is the only node that may upload, until uploadDeadline.
	uploader       rpc.Peer
	uploadDeadline time.Time
}

func (r *restoration) isNewerLocked(offer control.PollRequest) bool {
	return r.newest != nil && offer.Fingerprint == r.newest.Fingerprint() && offer.Revision > r.newest.Revision
}

// recordOffer answers the poll of a follower that has a catalog although the controllers have none.
func (r *restoration) recordOffer(caller rpc.Peer, request *control.PollRequest) (*control.PollReply, error) {
	if caller.Role != rpc.RoleNode {
		return nil, state.ErrNotInitialized
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.offers == nil {
		r.offers = map[ring.NodeID]control.PollRequest{}
	}
	r.offers[ring.NodeID(caller.ID)] = *request
	if !r.isNewerLocked(*request) || time.Now().Before(r.uploadDeadline) {
		return nil, state.ErrNotInitialized
	}
	r.uploader, r.uploadDeadline = caller, time.Now().Add(uploadIdleTimeout)
	return &control.PollReply{NeedsUpload: true}, nil
}

// checkNoOffers refuses an initialization that would orphan the data of existing nodes.
func (r *restoration) checkNoOffers() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.offers) > 0 {
		return rpc.Errorf(rpc.CodeConflict, "node_count=%d nodes hold a catalog of this cluster: restore the controllers from a backup", len(r.offers))
	}
	return nil
}

func (l *leader) receiveUpload(caller rpc.Peer, request *control.UploadRequest) (*rpc.Empty, error) {
	if l.machine.getMap().Revision > 0 {
		return nil, state.ErrInitialized
	}
	r := &l.restoration
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if caller.Role == rpc.RoleNode {
		if caller != r.uploader {
			return nil, rpc.Errorf(rpc.CodeConflict, "no upload was requested from %v", caller)
		}
		r.uploadDeadline = time.Now().Add(uploadIdleTimeout)
	}
	data := r.uploads[caller.Role]
	if request.Offset < 0 || request.Offset > len(data) || request.Offset+len(request.Data) > maxUploadSize {
		return nil, rpc.Errorf(rpc.CodeConflict, "upload at offset=%d with received_size=%d max_size=%d: start again", request.Offset, len(data), maxUploadSize)
	}
	if r.uploads == nil {
		r.uploads = map[rpc.Role][]byte{}
	}
	data = append(data[:request.Offset], request.Data...)
	if r.uploads[caller.Role] = data; !request.IsLast {
		return &rpc.Empty{}, nil
	}
	delete(r.uploads, caller.Role)
	if caller.Role == rpc.RoleNode {
		return &rpc.Empty{}, r.adoptCatalogLocked(data)
	}
	return &rpc.Empty{}, r.adoptBackupLocked(data, l.options.Credentials.ClusterID())
}

func (r *restoration) adoptBackupLocked(data []byte, clusterID string) error {
	backup, err := state.Decode(data)
	if err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "invalid backup: %v", err)
	}
	if backup.Map().ClusterID != clusterID {
		return rpc.Errorf(rpc.CodeInvalid, "the backup has cluster_id=%q, expected %q", backup.Map().ClusterID, clusterID)
	}
	r.backup, r.newest = data, backup.Map()
	return nil
}

func (r *restoration) adoptCatalogLocked(data []byte) error {
	r.uploader, r.uploadDeadline = rpc.Peer{}, time.Time{}
	uploaded, err := catalog.DecodeSnapshot(data)
	if err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "invalid catalog: %v", err)
	}
	if r.isNewerLocked(control.PollRequest{Revision: uploaded.Revision, Fingerprint: uploaded.Fingerprint()}) {
		r.newest = uploaded
	}
	return nil
}

// checkComplete returns an error if some node may hold a newer catalog than the one collected.
func (r *restoration) checkComplete() (isUploading bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.newest == nil {
		return false, nil
	}
	for node, offer := range r.offers {
		if r.isNewerLocked(offer) {
			return time.Now().Before(r.uploadDeadline), rpc.Errorf(rpc.CodeConflict, "node_id=%d has not uploaded revision=%d; try again", node, offer.Revision)
		}
	}
	var missingNames []string
	for node := range r.newest.AllNodes() {
		if !node.IsDown && r.offers[node.ID].Fingerprint != r.newest.Fingerprint() {
			missingNames = append(missingNames, node.Name)
		}
	}
	if count := len(missingNames); count > 0 {
		return false, rpc.Errorf(rpc.CodeConflict, "node_count=%d nodes have not reported their catalog (%s): start them, or force the restore", count, strings.Join(missingNames[:min(count, maxReportedNames)], ", "))
	}
	return false, nil
}

func (r *restoration) encodeState() ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.backup == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "this leader has not received the backup; try again")
	}
	backup, err := state.Decode(r.backup)
	if err != nil {
		return nil, err
	}
	return state.PrepareRestore(backup, r.newest)
}

func (l *leader) restoreBackup(_ rpc.Peer, request *control.RestoreRequest) (*control.ChangeReply, error) {
	// The full wait gives nodes that the backup lacks time to poll, and lets earlier permits lapse.
	startedAt := time.Now()
	var incompleteErr error
	l.waitUntil(planTimeout, func() (isDone bool) {
		var isUploading bool
		isUploading, incompleteErr = l.restoration.checkComplete()
		return !isUploading && time.Since(startedAt) >= offerTimeout
	})
	if l.lifetime.Err() != nil {
		return nil, l.makeRedirect()
	}
	if incompleteErr != nil && !request.IsForced {
		return nil, incompleteErr
	}
	encoded, err := l.restoration.encodeState()
	if err != nil {
		return nil, err
	}
	result, err := l.propose(state.Command{ID: request.ID, Restore: encoded})
	if err != nil {
		return nil, err
	}
	l.logger.Warn("restored the controllers' state; removals are paused", "revision", result.Revision, "ignored_error", incompleteErr)
	return &control.ChangeReply{Revision: result.Revision}, nil
}
