package object

import (
	"slices"
	"time"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

// storedBytesTimeout bounds each request of CheckStoredBytes.
const storedBytesTimeout = 5 * time.Second

// CheckStoredBytes asks the devices for the copies of version, which the key holds. isLost means that too few remain for a read.
// It returns an error while that depends on silent devices.
func (k *KeyImport) CheckStoredBytes(version SourceVersion) (isLost bool, _ error) {
	h, stored := &k.request, k.findDescriptor(version)
	placement, err := h.maps.Current().Locate(h.key)
	if err != nil {
		return false, convertError(err, CodeServiceUnavailable)
	}
	collector := referenceCollector{objectRequest: *h}
	collector.addVersions([]machine.Descriptor{*stored})
	references := make([]blob.Reference, len(collector.references.Blobs))
	for index, ref := range collector.references.Blobs {
		references[index] = blob.Reference{Owner: h.key, Ref: ref}
	}
	unreadable := slices.DeleteFunc(h.blobs.Survey(placement, references, blob.SurveyOptions{PageTimeout: storedBytesTimeout}), func(s *blob.Status) bool {
		if !s.IsReadable() {
			h.blobs.ProbeCorruptExtents(s)
		}
		return s.IsReadable()
	})
	if len(unreadable) == 0 {
		return false, collector.firstErr
	}
	if !slices.ContainsFunc(unreadable, func(s *blob.Status) bool { return s.IsLost(h.maps.Current()) }) {
		return false, machine.NewError(CodeServiceUnavailable, "too few devices with copies of version_id=%s have answered", version.ID)
	}
	// A DELETE or a transition since OpenImport may have freed the copies.
	value, err := h.readValue()
	if err != nil {
		return false, err
	}
	current, err := h.findSelectedVersion(&value, stored.MakeSelector())
	if err == nil && (current == nil || current.Blob.ID != stored.Blob.ID) {
		err = machine.NewError(CodeImportStale, "version_id=%s has changed since it was read", version.ID)
	}
	return err == nil, err
}
