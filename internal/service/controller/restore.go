package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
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
	offers  map[ring.NodeID]controlapi.PollRequest
	uploads map[rpc.Role][]byte
	// heldRevision is the highest that a gateway or daemon holds.
	heldRevision catalog.Revision
	// backup and branches are empty until an administrator has uploaded a backup.
	backup []byte
	// backupCount is the number of backups that have been uploaded.
	backupCount int
	// branches holds the collected catalogs that no other one contains. There are several after a fork.
	branches []*catalog.Map
	// nodeCatalog is the newest one that a node has uploaded. Unlike the backup, it is not chosen by the caller of the restore.
	nodeCatalog *catalog.Map
	// uploader is the only node that may upload. Another one may replace it from uploadDeadline on.
	uploader       rpc.Peer
	uploadDeadline time.Time
}

// isNewerLocked reports whether offer names a catalog of the backup's cluster that no branch contains.
func (r *restoration) isNewerLocked(offer controlapi.PollRequest) bool {
	return len(r.branches) > 0 && offer.Fingerprint == r.branches[0].Fingerprint() &&
		!slices.ContainsFunc(r.branches, func(branch *catalog.Map) bool { return branch.Contains(offer.Revision, offer.Hash) })
}

// recordOffer answers the poll of a follower that has a catalog although the controllers have none.
func (r *restoration) recordOffer(caller rpc.Peer, request *controlapi.PollRequest) (*controlapi.PollReply, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if caller.Role == rpc.RoleGateway || caller.Role == rpc.RoleDaemon {
		r.heldRevision = max(r.heldRevision, request.Revision)
	}
	if caller.Role != rpc.RoleNode {
		return nil, state.ErrNotInitialized
	}
	if r.offers == nil {
		r.offers = map[ring.NodeID]controlapi.PollRequest{}
	}
	r.offers[ring.NodeID(caller.ID)] = *request
	isNeeded := r.isNewerLocked(*request) || r.backup != nil && (r.nodeCatalog == nil || request.Revision > r.nodeCatalog.Revision)
	if !isNeeded || time.Now().Before(r.uploadDeadline) {
		return nil, state.ErrNotInitialized
	}
	r.uploader, r.uploadDeadline = caller, time.Now().Add(uploadIdleTimeout)
	return &controlapi.PollReply{NeedsUpload: true}, nil
}

// checkNoOffers refuses an initialization that would orphan the data of existing nodes.
func (r *restoration) checkNoOffers() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.offers) > 0 {
		return rpc.Errorf(rpc.CodeConflict, "node_count=%d nodes hold a catalog of this cluster: restore the controllers from a backup",
			len(r.offers))
	}
	return nil
}

func (l *leader) receiveUpload(caller rpc.Peer, request *controlapi.UploadRequest) (*rpc.Empty, error) {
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
		return nil, rpc.Errorf(rpc.CodeConflict, "upload at offset=%d with received_size=%d max_size=%d: start again",
			request.Offset, len(data), maxUploadSize)
	}
	if r.uploads == nil {
		r.uploads = map[rpc.Role][]byte{}
	}
	data = append(data[:request.Offset], request.Data...)
	r.uploads[caller.Role] = data
	if !request.IsLast {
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
	r.backup, r.branches = data, []*catalog.Map{backup.Map()}
	r.backupCount++
	return nil
}

func (r *restoration) adoptCatalogLocked(data []byte) error {
	r.uploader, r.uploadDeadline = rpc.Peer{}, time.Now()
	uploaded, err := catalog.DecodeSnapshot(data)
	if err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "invalid catalog: %v", err)
	}
	if r.nodeCatalog == nil || uploaded.Revision > r.nodeCatalog.Revision {
		r.nodeCatalog = uploaded
	}
	if r.isNewerLocked(controlapi.PollRequest{Revision: uploaded.Revision, Hash: uploaded.Hash(), Fingerprint: uploaded.Fingerprint()}) {
		isContained := func(branch *catalog.Map) bool { return uploaded.Contains(branch.Revision, branch.Hash()) }
		r.branches = append(slices.DeleteFunc(r.branches, isContained), uploaded)
	}
	return nil
}

// listDivergentNodesLocked returns the nodes that hold changes which branch lacks.
func (r *restoration) listDivergentNodesLocked(branch *catalog.Map) (nodes []ring.NodeID) {
	for node, offer := range r.offers {
		if offer.Fingerprint == branch.Fingerprint() && !branch.Contains(offer.Revision, offer.Hash) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// selectBranchLocked prefers the history of the most nodes to a higher revision, which controllers that had lost
// state may have reached on their own.
func (r *restoration) selectBranchLocked() *catalog.Map {
	return slices.MinFunc(r.branches, func(a, b *catalog.Map) int {
		return cmp.Or(len(r.listDivergentNodesLocked(a))-len(r.listDivergentNodesLocked(b)), cmp.Compare(b.Revision, a.Revision))
	})
}

// checkUploadedLocked returns an error if a node has offered a catalog that no branch contains. No restore may ignore it.
func (r *restoration) checkUploadedLocked() error {
	for node, offer := range r.offers {
		if r.isNewerLocked(offer) {
			return rpc.Errorf(rpc.CodeConflict, "%s has not uploaded its catalog revision=%d: try again; if that node is permanently lost, "+
				"restart all controllers first", formatNodes(r.branches[0], []ring.NodeID{node}), offer.Revision)
		}
	}
	return nil
}

// isUploadExpected includes the time in which another node can take over from the last uploader.
func (r *restoration) isUploadExpected() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checkUploadedLocked() != nil && time.Since(r.uploadDeadline) < offerTimeout
}

func (r *restoration) listParticipants() []ring.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.offers))
}

func (r *restoration) getBackupCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.backupCount
}

// checkCompleteLocked returns an error, which a forced restore ignores, if a silent or forked node may hold a change
// that selected lacks.
func (r *restoration) checkCompleteLocked(selected *catalog.Map) error {
	if nodes := r.listDivergentNodesLocked(selected); len(nodes) > 0 {
		return rpc.Errorf(rpc.CodeConflict, "the catalog has forked: node_count=%d nodes (%s) hold changes that revision=%d of "+
			"the others lacks; force the restore to discard those changes", len(nodes), formatNodes(selected, nodes), selected.Revision)
	}
	if nodes, _ := r.listRequiredNodesLocked(selected); len(nodes) > 0 {
		return rpc.Errorf(rpc.CodeConflict,
			"node_count=%d nodes have not reported their catalog (%s): start them, or force the restore",
			len(nodes), formatNodes(selected, nodes))
	}
	return nil
}

// isConfirmedLocked reports whether the nodes show that no acknowledged change has followed selected.
func (r *restoration) isConfirmedLocked(selected *catalog.Map) bool {
	required, areAllRequired := r.listRequiredNodesLocked(selected)
	return r.nodeCatalog != nil && len(r.listDivergentNodesLocked(selected)) == 0 && (len(required) == 0 || !areAllRequired)
}

// listRequiredNodesLocked returns the silent nodes without which a restore may lose changes. A node that m lists as
// down may have returned since, so it is dispensable only while the silent nodes hold no quorum.
func (r *restoration) listRequiredNodesLocked(m *catalog.Map) (required []ring.NodeID, areAllRequired bool) {
	isSilent := func(node *catalog.Node) bool {
		return !node.IsRevoked && r.offers[node.ID].Fingerprint != m.Fingerprint()
	}
	var silentDevices []ring.DeviceID
	for device := range m.AllDevices() {
		if isSilent(m.Nodes[device.Node]) {
			silentDevices = append(silentDevices, device.ID)
		}
	}
	areAllRequired = !m.HasRing(ring.Hot) || state.IsWitnessMajority(m, isSilent) ||
		new(monitor.QuorumFinder).ContainsQuorum(m, silentDevices)
	for node := range m.AllNodes() {
		if isSilent(node) && (areAllRequired || !node.IsDown) {
			required = append(required, node.ID)
		}
	}
	return required, areAllRequired
}

func formatNodes(m *catalog.Map, ids []ring.NodeID) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxReportedNames)] {
		name := fmt.Sprint(rpc.NodePeer(id))
		if node := m.FindNode(id); node != nil {
			name = node.Name
		}
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}

// versionSelector returns the cluster version that a restore of selected activates.
type versionSelector func(selected *catalog.Map, isConfirmed bool) (rpc.ClusterVersion, error)

// encodeState checks the offers and selects the catalog in one critical section. backupCount is that at the start of the request.
func (r *restoration) encodeState(
	caller rpc.Peer, backupCount int, isForced bool, selectVersion versionSelector, logger *slog.Logger,
) ([]byte, rpc.ClusterVersion, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if backupCount == 0 {
		return nil, 0, rpc.Errorf(rpc.CodeNotFound, "this leader has not received the backup; try again")
	}
	if backupCount != r.backupCount {
		return nil, 0, rpc.Errorf(rpc.CodeConflict, "a later restore has replaced this one")
	}
	selected := r.selectBranchLocked()
	if err := cmp.Or(state.CheckNotRevoked(selected, caller), r.checkUploadedLocked()); err != nil {
		return nil, 0, err
	}
	incompleteErr := r.checkCompleteLocked(selected)
	if incompleteErr != nil && !isForced {
		return nil, 0, incompleteErr
	} else if incompleteErr != nil {
		logger.Warn("forcing the restore", "ignored_error", incompleteErr)
	}
	backup, err := state.Decode(r.backup)
	if err != nil {
		return nil, 0, err
	}
	isConfirmed := r.isConfirmedLocked(selected)
	version, err := selectVersion(selected, isConfirmed)
	if err != nil {
		return nil, 0, err
	}
	backup.SkipIssuedIDs(time.Now())
	backup.SkipHeldRevision(r.heldRevision)
	for _, branch := range r.branches {
		backup.SkipHeldRevision(branch.Revision)
	}
	if incompleteErr != nil || r.nodeCatalog == nil {
		backup.SkipDeviceIDs(selected)
	}
	if !isConfirmed {
		backup.MarkUnconfirmed()
	}
	// With the backup's time, what is trashed next would age by the backup's age at the next step.
	backup.AdoptClusterTime(selected, maps.Values(r.offers))
	encoded, err := state.PrepareRestore(backup, selected, r.branches...)
	return encoded, version, err
}

// checkCaller returns unconfirmedErr unless the newest catalog of the nodes shows whether caller is revoked.
func (r *restoration) checkCaller(caller rpc.Peer, unconfirmedErr error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nodeCatalog == nil {
		return unconfirmedErr
	}
	for _, offer := range r.offers {
		if offer.Revision > r.nodeCatalog.Revision {
			return unconfirmedErr
		}
	}
	return state.CheckNotRevoked(r.nodeCatalog, caller)
}

// restoreBackup also answers a request that is repeated because its reply was lost. Its second attempt fails, at the
// latest on the catalog that the first has committed.
func (l *leader) restoreBackup(caller rpc.Peer, request *controlapi.RestoreRequest) (*controlapi.ChangeReply, error) {
	reply, err := l.commitRestore(caller, request)
	if err != nil && l.hasResult(request.ID) {
		return &controlapi.ChangeReply{Revision: l.machine.getMap().Revision}, nil
	}
	return reply, err
}

// hasResult reports whether a recent command with id has succeeded.
func (l *leader) hasResult(id controlapi.RequestID) bool {
	return accessState(l, func(s *state.State) bool { return s.HasResult(id) })
}

func (l *leader) commitRestore(caller rpc.Peer, request *controlapi.RestoreRequest) (*controlapi.ChangeReply, error) {
	// The full wait gives nodes that the backup lacks time to poll, and lets earlier permits lapse.
	startedAt, backupCount := time.Now(), l.restoration.getBackupCount()
	l.waitUntil(planTimeout, func() bool { return time.Since(startedAt) >= offerTimeout && !l.restoration.isUploadExpected() })
	if l.lifetime.Err() != nil {
		return nil, l.makeRedirect()
	}
	encoded, version, err := l.restoration.encodeState(caller, backupCount, request.IsForced, l.selectRestoredVersion, l.logger)
	err = cmp.Or(err, l.restoration.checkCaller(caller, l.checkMayBootstrap(caller, request.AuthorityProof)))
	if err != nil && l.machine.getMap().Revision > 0 {
		return nil, state.ErrInitialized
	} else if err != nil {
		return nil, err
	}
	command := state.Command{ID: request.ID, Restore: encoded, ActivateVersion: uint8(version), Participants: l.restoration.listParticipants()}
	command.Controllers = new(l.directory.Current())
	result, err := l.proposeCatalog(command)
	if err != nil {
		return nil, err
	}
	l.logger.Warn("restored the controllers' state; removals are paused", "caller", caller.String(), "revision", result.Revision)
	return &controlapi.ChangeReply{Revision: result.Revision}, nil
}
