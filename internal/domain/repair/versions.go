package repair

import (
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
)

// ObjectVersion is the result of an inspection for one version of a key.
type ObjectVersion struct {
	// Info is zero for the versions of an unreadable page.
	object.Info
	// Health is that of the worst blob that a GET of the version reads.
	Health           Health
	CorruptCopyCount int
	// IsDeleted means that the version was deleted, or its bucket purged, before its copies were read. Health is then meaningless.
	IsDeleted bool
}

// ListVersions divides the blobs of inspected among its versions. It omits delete markers, the trash and open uploads.
func (i *Inspector) ListVersions(inspected *Object) (versions []ObjectVersion) {
	m := i.environment.Maps.Current()
	if bucket := m.FindBucket(inspected.Key.Bucket()); bucket == nil || bucket.IsFinished() {
		return nil
	}
	statuses := make(map[blob.ID]*blob.Status, len(inspected.Blobs))
	for _, status := range inspected.Blobs {
		statuses[status.Ref.ID] = status
	}
	for _, listed := range i.objects.ListVersionBlobs(inspected.Key, inspected.Record) {
		version := ObjectVersion{Info: listed.Info}
		if listed.Err != nil {
			version.Health = Unavailable
		}
		// A page without a status was rewritten, which says nothing about its versions.
		if page := statuses[listed.Page]; page != nil {
			version.Health = max(version.Health, computeBlobHealth(m, page))
		}
		for _, ref := range listed.Blobs {
			switch status := statuses[ref.ID]; {
			case status != nil:
				version.Health = max(version.Health, computeBlobHealth(m, status))
				version.CorruptCopyCount += status.CountCorruptCopies()
			case inspected.Err != nil:
				// The inspection could not list the blob, so nothing has read it.
				version.Health = max(version.Health, Unavailable)
			default:
				version.IsDeleted = true // dropRetiredBlobs has dropped the blob.
			}
		}
		versions = append(versions, version)
	}
	return versions
}
