package object

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// TrashedVersion is a version or delete marker that expiry or purge removed. Its VersionID is never
// NullVersion.
type TrashedVersion struct {
	Info
	// TrashedAt is a cluster time.
	TrashedAt time.Time
	// RetainedSince is the cluster time from which the retention counts, at the earliest. Only ListTrash sets it.
	RetainedSince time.Time
	// TrashedBy is ExpireVersion or PurgeVersion.
	TrashedBy RemovalKind
	// WasAdded means that the expiry did not remove this delete marker, but added it.
	WasAdded bool
}

// ListTrash returns the trash of record, the chosen record of the object key or nil, oldest version first.
func (s *Service) ListTrash(key catalog.Key, record *register.Record) ([]TrashedVersion, error) {
	h, err := s.openKey(key)
	var value machine.Value
	if err = cmp.Or(err, value.DecodeRecord(record)); err != nil {
		return nil, err
	}
	versions, err := h.readAllVersions(value.Trash, value.TrashPages)
	if err != nil {
		return nil, err
	}
	machine.SortVersions(versions)
	slices.Reverse(versions)
	trash, retainedSince := describeTrash(versions), value.TrashRetainedSince
	if value.IsTrashRetentionPending() {
		retainedSince = s.readClock().ClusterTime.UnixMilli()
	}
	for index := range trash {
		trash[index].RetainedSince = time.UnixMilli(max(versions[index].TrashedAt, retainedSince))
	}
	return trash, nil
}

func describeTrash(versions []machine.Descriptor) []TrashedVersion {
	trash := make([]TrashedVersion, len(versions))
	for index := range versions {
		version := &versions[index]
		trash[index] = TrashedVersion{
			Info: version.MakeInfo(), TrashedAt: time.UnixMilli(version.TrashedAt), TrashedBy: version.TrashedBy, WasAdded: version.WasAdded,
		}
		trash[index].VersionID, trash[index].IsLatest = machine.FormatVersionID(version.Timestamp, version.Nonce), false
	}
	return trash
}

// HasUnverifiedMarker reports whether a delete marker hides the versions of key, and may come from an expiry within the trash
// retention that a restore cannot undo. record is the chosen one of key with its History, or nil.
func (s *Service) HasUnverifiedMarker(key catalog.Key, record *register.Record) (bool, error) {
	if !machine.HasFormatVersion1(record) {
		return false, nil
	}
	var value machine.Value
	if err := value.DecodeRecord(record); err != nil {
		return false, err
	}
	versions := slices.Concat(value.Versions, value.Trash)
	machine.SortVersions(versions)
	if len(versions) == 0 || !versions[0].IsDeleteMarker || len(versions)+len(value.Pages)+len(value.TrashPages) == 1 {
		return false, nil
	}
	// Only the proposal of a client has a Revision.
	timestamp, writes := versions[0].Timestamp, record.History.Writes
	isFromClient := record.Revision != 0 && len(writes) > 0 && machine.DecodeTimestamp(writes[len(writes)-1]) == timestamp
	isRecent := machine.ConvertTimestamp(timestamp).UnixMilli() > s.readClock().GetTrashCutoff(key.Bucket())
	return !isFromClient && (isRecent || value.HasTrash()), nil
}
