package object

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// History is the state of a key as the other site of a catalog.Link receives it.
type History struct {
	// Versions is ordered oldest first.
	Versions []SourceVersion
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
	for index := range slices.Backward(versions) {
		version := &versions[index]
		history.Versions = append(history.Versions, SourceVersion{
			ID: version.FormatID(), IsDeleteMarker: version.IsDeleteMarker, ModifiedAt: version.ModifiedAt().UnixMilli(), Size: version.Size,
			ETag: version.FormatETag(),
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

// findDeletedVersion returns nil unless the key has the version id that the other site has removed at deletedAt.
func (k *KeyImport) findDeletedVersion(id VersionID, deletedAt int64) *machine.Descriptor {
	if index := machine.FindVersionIndex(k.value.Versions, machine.Selector{IsNull: true}); id == NullVersion && index >= 0 {
		if null := &k.value.Versions[index]; null.ModifiedAt().UnixMilli() <= deletedAt+machine.MaxClockOffset.Milliseconds() {
			return null
		}
	}
	return k.findDescriptor(SourceVersion{ID: id})
}

// FindDeletionTarget returns the version that MirrorDeletion with the same arguments can remove, or nil.
func (k *KeyImport) FindDeletionTarget(id VersionID, deletedAt int64) *Info {
	stored := k.findDeletedVersion(id, deletedAt)
	if stored == nil || k.value.HasAppliedDeletion(machine.MakeMirroredDeletion(k.condition, id, deletedAt, stored)) {
		return nil
	}
	return new(stored.MakeInfo())
}

// MirrorDeletion repeats the other site's removal of the version id at deletedAt, in Unix milliseconds. The version may be absent.
// The error has CodeAccessDenied if it is locked.
func (k *KeyImport) MirrorDeletion(id VersionID, deletedAt int64) error {
	stored := k.findDeletedVersion(id, deletedAt)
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
