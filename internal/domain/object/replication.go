package object

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

// History is the state of a key as the other site of a catalog.Link receives it.
type History struct {
	// Versions is ordered oldest first.
	Versions []SourceVersion
	// ExpiredWrite is the source digest of the key's latest PUT or DELETE if a lifecycle rule has removed that, and otherwise 0.
	ExpiredWrite uint64
	// newest is the Timestamp of the last version, and mark that of the record.
	newest int64
	mark   *machine.ImportMark
}

// ReadHistory reads the object key from a quorum. Only a node may call it.
func (s *Service) ReadHistory(key catalog.Key) (history History, _ error) {
	h, err := s.openKey(key)
	if err != nil {
		return history, err
	}
	value, err := h.readValue()
	if err != nil {
		return history, err
	}
	versions, err := h.readAllVersions(value.Versions, value.Pages)
	machine.SortVersions(versions)
	value.DropVoidMark(h.configuration.Link)
	var writtenAt int64
	if index := slices.IndexFunc(versions, func(version machine.Descriptor) bool { return !version.IsExpiryMarker() }); index >= 0 {
		writtenAt = versions[index].Timestamp
	}
	for _, write := range value.ListExpiredWrites() {
		if write.Timestamp > writtenAt {
			history.ExpiredWrite, writtenAt = write.Digest, write.Timestamp
		}
	}
	for index := range slices.Backward(versions) {
		version := &versions[index]
		history.Versions = append(history.Versions, SourceVersion{
			ID: version.FormatID(), IsDeleteMarker: version.IsDeleteMarker, ModifiedAt: version.ModifiedAt().UnixMilli(), Size: version.Size,
			ETag: version.FormatETag(), IsExpiry: version.IsExpiryMarker(),
		})
	}
	if current := value.FindCurrent(); current != nil {
		history.newest, history.mark = current.Timestamp, value.ImportMark
	}
	return history, err
}

// AcknowledgeHistory records that the other site of link has history, a result of ReadHistory for key.
func (s *Service) AcknowledgeHistory(key catalog.Key, link *catalog.Link, history History) error {
	h, err := s.openKey(key)
	request := machine.Acknowledgment{LinkedAt: link.CreatedAt, Timestamp: history.newest}
	if err == nil && history.newest != 0 && !(&machine.Value{ImportMark: history.mark}).IsAcknowledged(request) {
		_, err = h.commitWithPaging(&mutation{key: key, command: machine.Command{Acknowledge: &request}})
	}
	return err
}

// findDeletedVersion returns nil unless the key has the version id. A replicated bucket gets no new null version.
func (k *KeyImport) findDeletedVersion(id VersionID) *machine.Descriptor {
	if id == NullVersion {
		return k.findNullDescriptor()
	}
	return k.findDescriptor(SourceVersion{ID: id})
}

// FindDeletionTarget returns the version that MirrorDeletion with the same arguments can remove, or nil.
func (k *KeyImport) FindDeletionTarget(id VersionID, deletedAt int64) *Info {
	stored := k.findDeletedVersion(id)
	if stored == nil || k.value.HasAppliedDeletion(machine.MakeMirroredDeletion(k.condition, id, deletedAt, stored)) {
		return nil
	}
	return new(stored.MakeInfo())
}

// MirrorDeletion repeats the other site's removal of the version id at deletedAt, in Unix milliseconds. The version may be absent.
// The error has CodeAccessDenied if it is locked.
func (k *KeyImport) MirrorDeletion(id VersionID, deletedAt int64) error {
	stored := k.findDeletedVersion(id)
	request := &machine.DeleteCommand{Selector: absentSelector, Mirror: machine.MakeMirroredDeletion(k.condition, id, deletedAt, stored)}
	if stored != nil {
		request.Selector = machine.Selector{Timestamp: stored.Timestamp, Nonce: stored.Nonce}
	}
	_, err := k.request.commitWithPaging(&mutation{key: k.request.key, command: machine.Command{Delete: request}})
	if err == nil {
		k.condition.Sequence++
	}
	return err
}

var errDeclinedMarker = machine.NewError(CodeImportDeleted, "the other site has expired the key, and only the rules of the primary apply")

// checkDeclinedMarker returns nil if a primary still has to decline marker, which an expiry has added at the other site.
func (k *KeyImport) checkDeclinedMarker(marker *machine.Descriptor) error {
	switch h := &k.request; {
	case !h.bucket.Import.IsAdopting() || k.value.HasRemovedDigest(marker.ComputeSourceDigest()):
		return errDeclinedMarker
	case !h.maps.Current().ClusterVersion.Permits(rpc.GateSiteHistories):
		return machine.NewError(CodeImportConflict, "the other site has expired the key: finish the upgrade to cluster_version=%d",
			rpc.GateSiteHistories)
	}
	return nil
}

// declineMarker queues the removal of marker for the other site, which applies it as the replica. It always returns an error.
func (k *KeyImport) declineMarker(marker SourceVersion) error {
	request := &machine.DeleteCommand{Selector: absentSelector, Mirror: machine.MakeMirroredDeletion(k.condition, marker.ID, 0, nil)}
	request.Mirror.DeclinedID = marker.ID
	if _, err := k.request.commitWithPaging(&mutation{key: k.request.key, command: machine.Command{Delete: request}}); err != nil {
		return err
	}
	k.condition.Sequence++
	return errDeclinedMarker
}
