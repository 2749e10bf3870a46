package object

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
)

// TrashedVersion is a version or delete marker that expiry or purge removed. Its VersionID is never
// NullVersion.
type TrashedVersion struct {
	Info
	// TrashedAt is a cluster time.
	TrashedAt time.Time
	// TrashedBy is ExpireVersion or PurgeVersion.
	TrashedBy RemovalKind
	// WasAdded means that the expiry did not remove this delete marker, but added it.
	WasAdded bool
}

// ListTrash returns the trash of record, the chosen record of the object key or nil, oldest version first.
func (s *Service) ListTrash(key catalog.Key, record *register.Record) ([]TrashedVersion, error) {
	h, err := s.openKey(key)
	var value objectValue
	if err = cmp.Or(err, value.decodeRecord(record)); err != nil {
		return nil, err
	}
	versions, err := h.readAllVersions(value.Trash, value.TrashPages)
	if err != nil {
		return nil, err
	}
	sortVersions(versions)
	slices.Reverse(versions)
	return describeTrash(versions), nil
}

func describeTrash(versions []descriptor) []TrashedVersion {
	trash := make([]TrashedVersion, len(versions))
	for index := range versions {
		version := &versions[index]
		trash[index] = TrashedVersion{
			Info: version.makeInfo(), TrashedAt: time.UnixMilli(version.TrashedAt), TrashedBy: version.TrashedBy, WasAdded: version.WasAdded,
		}
		trash[index].VersionID, trash[index].IsLatest = formatVersionID(version.Timestamp, version.Nonce), false
	}
	return trash
}
